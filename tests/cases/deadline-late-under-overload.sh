#!/bin/sh
# No real-time packet may be late in 250 random networks. Those that fail overload a link that is thin, new or shared.
KESTREL_SEED_COUNT=250 exec "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_brief=1 --gtest_also_run_disabled_tests \
  --gtest_filter='Seeds/RandomFaultTest.*:Seeds/OwnQueueTest.*:Seeds/ChangingLinkTest.*'
