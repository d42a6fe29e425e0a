#!/bin/sh
# A member that has fallen back to its satellite must get group voice again within 3.5 s.
KESTREL_SEED_COUNT=2000 exec "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_brief=1 \
  --gtest_filter='Seeds/GroupAsymmetryTest.*/1579:Seeds/GroupAsymmetryTest.*/1872'
