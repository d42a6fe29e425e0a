#!/bin/sh
# No real-time packet may be late in random networks that overload a thin, new or shared link. These seeds have failed.
status=0
for run in RandomFaultTest:452 RandomFaultTest:847 RandomFaultTest:1129 ChangingLinkTest:1000044 \
  ChangingLinkTest:1005787 ChangingLinkTest:2003774 ChangingLinkTest:2009087 ChangingLinkTest:5000089 \
  GroupAsymmetryTest:5000645; do
  KESTREL_FIRST_SEED=${run#*:} KESTREL_SEED_COUNT=1 "${BIN_DIRECTORY:-build/release/bin}/engine_test" --gtest_brief=1 \
    --gtest_filter="Seeds/${run%:*}.*" || status=1
done
exit $status
