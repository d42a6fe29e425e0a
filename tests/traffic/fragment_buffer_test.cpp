#include "traffic/fragment_buffer.hpp"

#include <gtest/gtest.h>

#include "packet_builder.hpp"

namespace kestrel {
namespace {

class FragmentBufferTest : public testing::Test {
 protected:
  void add_fragment(const Bytes& packet, TimePoint expiry_time = kNever) {
    buffer_.add_fragment(
        packet, parse_ip_packet(packet).value(), expiry_time, now_,
        [this](ByteView fragment, TimePoint) { delivered_.emplace_back(fragment.begin(), fragment.end()); });
  }

  static std::vector<Bytes> make_fragments(std::uint16_t id, std::uint8_t value = 0) {
    return fragment_udp_datagram(9, Bytes(4000, value), 1400, id);
  }

  FragmentBuffer buffer_{6s};
  TimePoint now_;
  std::vector<Bytes> delivered_;
};

TEST_F(FragmentBufferTest, DeliversADatagramTogetherWhateverTheOrderOfItsFragments) {
  const std::vector<Bytes> fragments = make_fragments(1);
  std::array order = {0, 1, 2};
  do {
    for (const int index : order) {
      EXPECT_TRUE(delivered_.empty());
      add_fragment(make_fragments(2)[1]);
      add_fragment(fragments.at(index));
    }
    EXPECT_EQ(std::exchange(delivered_, {}), fragments);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(FragmentBufferTest, JoinsNoFragmentOfAnEarlierDatagramWithTheSameId) {
  const auto expect_new_datagram = [&] {
    for (const Bytes& fragment : make_fragments(1, 2)) add_fragment(fragment);
    EXPECT_EQ(std::exchange(delivered_, {}), make_fragments(1, 2));
  };
  add_fragment(make_fragments(1)[0]);
  expect_new_datagram();
  add_fragment(make_fragments(1)[2], now_ + 200ms);
  now_ += 200ms;
  expect_new_datagram();
  add_fragment(make_fragments(1)[2]);
  now_ += 6s;
  expect_new_datagram();
}

TEST_F(FragmentBufferTest, DiscardsTheOldestDatagramBeyondItsMemory) {
  constexpr std::uint16_t kCount = FragmentBuffer::kMaxHeldBytes / 1000;
  for (std::uint16_t id = 0; id <= kCount; ++id) add_fragment(make_fragments(id)[0]);
  for (const std::uint16_t id : {std::uint16_t{0}, kCount}) {
    for (const int index : {1, 2}) add_fragment(make_fragments(id).at(index));
  }
  EXPECT_EQ(delivered_, make_fragments(kCount));
}

}  // namespace
}  // namespace kestrel
