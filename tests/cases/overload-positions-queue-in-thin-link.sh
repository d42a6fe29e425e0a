#!/bin/sh
# Telemetry that exceeds a thin UDP link must lose only state, and not wait in the link until it is too old.
exec "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_also_run_disabled_tests --gtest_filter='MavlinkDeadlineTest.DISABLED_*'
