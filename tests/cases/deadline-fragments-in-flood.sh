#!/bin/sh
# A command must not overtake a fragmented one while a flood fills the TUN queue.
exec "${BIN_DIRECTORY:-build/release/bin}/platform_test" --gtest_also_run_disabled_tests --gtest_filter='TunQueueTest.DISABLED_*'
