#!/bin/sh
# A minute after two nodes have swapped names, a third that reaches no post must not keep a name's former key.
exec "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_also_run_disabled_tests \
  --gtest_filter='HiddenPeerTest.DISABLED_IdleNodeWithoutAPostLearnsThatTwoOthersHaveSwappedNames'
