#!/bin/sh
# Two nodes of a sparse fleet must connect within 15 s.
for seed in 204 321 30404 30963; do
  KESTREL_FIRST_SEED=$seed KESTREL_SEED_COUNT=1 "${BIN_DIRECTORY:-build/release/bin}/engine_test" \
    --gtest_filter='*RandomFleetTest*' || exit 1
done
