#!/bin/sh
# Each class must deliver half of its packets from 5 s after a link's rate has returned. These seeds have failed.
status=0
for seed in 2000836 2001126 2002517 2009391 5001468; do
  KESTREL_FIRST_SEED=$seed KESTREL_SEED_COUNT=1 "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_brief=1 \
    --gtest_filter='Seeds/ChangingLinkTest.*' || status=1
done
exit $status
