#!/bin/sh
# A new path's radio loss must not count as an overload.
exec "${BIN_DIRECTORY:-build/release/bin}/path_test" --gtest_also_run_disabled_tests --gtest_filter='OverloadDetectorStartTest.DISABLED_*'
