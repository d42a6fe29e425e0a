#include "daemon/splice_file.hpp"

#include <gtest/gtest.h>

#include "../support/temporary_directory.hpp"

namespace kestrel {
namespace {

TEST(SpliceFileTest, NextRunFindsTheNewestAnchorOfEachViewer) {
  const TemporaryDirectory directory;
  const Endpoint first = parse_endpoint("10.0.0.2:5600").value();
  const Endpoint second = parse_endpoint("[fd00::2]:5600").value();
  const SpliceAnchor anchor{0xffff'ffff, 2, 96, 65'535, 4'000'000'000};
  SpliceFile file(directory.get_path());
  file.start();
  file.record_anchor(first, anchor);
  file.record_anchor(second, SpliceAnchor{});
  file.record_anchor(second, anchor);
  file.record_anchor(first, std::nullopt);
  file.stop();

  SpliceFile next_file(directory.get_path());
  next_file.start();
  next_file.stop();
  EXPECT_EQ(next_file.find_anchor(first), std::nullopt);
  EXPECT_EQ(next_file.find_anchor(second), anchor);
}

}  // namespace
}  // namespace kestrel
