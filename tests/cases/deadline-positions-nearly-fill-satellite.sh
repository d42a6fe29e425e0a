#!/bin/sh
# Positions that nearly fill a 64 kbit/s satellite link must arrive.
exec "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_brief=1 \
  --gtest_filter='ThinSatelliteTest.PositionsThatNearlyFillTheLinkArrive'
