#!/bin/sh
# A member five hops from the only other member must hear the start of its first speech.
exec "${BIN_DIRECTORY:-build/release/bin}/engine_test" \
  --gtest_filter='GroupForwardingTest.AMemberFarFromAllOthersHearsTheFirstSpeech'
