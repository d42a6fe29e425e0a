#!/bin/sh
# Commands must arrive on an idle, lossless link whose 70 ms of jitter reorders datagrams.
exec "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_also_run_disabled_tests --gtest_filter='LargeJitterTest.*'
