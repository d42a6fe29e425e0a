#!/bin/sh
# A new path's radio loss must not count as an overload.
exec "${BIN_DIRECTORY:-build/release/bin}/path_test" --gtest_filter='OverloadDetectorStartTest.*'
