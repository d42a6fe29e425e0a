#!/bin/sh
# Unicast between two meshes that only cellular links join must arrive within 15 s.
for seed in 7109 20372 20858; do
  KESTREL_FIRST_SEED=$seed KESTREL_SEED_COUNT=1 "${BIN_DIRECTORY:-build/release/bin}/engine_test" \
    --gtest_filter='*RandomFleetTest*' || exit 1
done
