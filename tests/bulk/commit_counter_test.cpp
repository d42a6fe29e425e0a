#include "bulk/commit_counter.hpp"

#include <gtest/gtest.h>

#include "../support/temporary_directory.hpp"
#include "base/random.hpp"

namespace kestrel {
namespace {

TEST(BulkCommitCounterTest, ReturnsTheLastSentSequenceOfATagOrNothing) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "commit";
  SeededRandom random(1);
  std::vector<std::uint64_t> tags(2000);
  for (std::uint64_t& tag : tags) tag = random.draw_integer();
  CommitCounter counter(path, "boot");
  EXPECT_EQ(counter.load_sent_sequence(tags[0]), std::nullopt);
  counter.save_sent_sequence(tags[0], 0);
  EXPECT_EQ(counter.load_number(), std::nullopt);
  for (const std::uint64_t sequence : {0, 7}) {
    counter.save_number(sequence);
    for (const std::uint64_t tag : tags) counter.save_sent_sequence(tag, sequence);
  }

  const CommitCounter next_counter(path, "boot");
  EXPECT_EQ(next_counter.load_number(), 7);
  std::size_t known_count = 0;
  for (const std::uint64_t tag : tags) {
    const std::optional<std::uint64_t> sequence = next_counter.load_sent_sequence(tag);
    known_count += sequence.has_value() ? 1 : 0;
    ASSERT_EQ(sequence.value_or(7), 7);
    ASSERT_EQ(next_counter.load_sent_sequence(tag ^ std::uint64_t{1} << 32), std::nullopt);
    ASSERT_EQ(CommitCounter(path, "next boot").load_sent_sequence(tag), std::nullopt);
  }
  EXPECT_GT(known_count, 1900);
}

}  // namespace
}  // namespace kestrel
