#!/bin/sh
# A member that has fallen back to its satellite must get group voice again within 3.5 s.
status=0
for seed in 1579 1872 5001238 5001292; do
  KESTREL_FIRST_SEED=$seed KESTREL_SEED_COUNT=1 "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_brief=1 \
    --gtest_filter='Seeds/GroupAsymmetryTest.*' || status=1
done
exit $status
