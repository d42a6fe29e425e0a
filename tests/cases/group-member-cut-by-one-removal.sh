#!/bin/sh
# In a large fleet, a member five hops from a talker must still hear it after a third node has removed that member from its own peers.
exec "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_also_run_disabled_tests \
  --gtest_filter='GroupForwardingTest.DISABLED_TheSameHoldsWithMorePeersThanStayConnected'
