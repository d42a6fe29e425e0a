#!/bin/sh
# No real-time packet may be late in 500 random networks. Those that fail overload a link that is new or shared.
KESTREL_SEED_COUNT=500 exec "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_brief=1 \
  --gtest_filter='Seeds/RandomFaultTest.*:Seeds/OwnQueueTest.*'
