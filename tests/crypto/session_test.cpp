#include "crypto/session.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "crypto/kdf.hpp"

namespace kestrel {
namespace {

Bytes make_frame(CipherKind kind) { return Bytes(5 + get_tag_size(kind), 0x55); }

// NIST SP 800-38D, 8.2.1: a fixed field of 32 bits, and then an invocation field of 64.
TEST(SessionTest, BuildsTheNonceFromThePathIdAndThePacketNumber) {
  const SecretKey secret{{1}};
  Session session({}, secret, SecretKey{{2}});
  for (const auto& [kind, label] : {std::pair{CipherKind::kDatagram, "datagram"}, {CipherKind::kSerial, "serial"}}) {
    Bytes frame = make_frame(kind);
    Bytes expected = frame;
    session.seal(kind, {9, 0x0102'0304'0506'0708}, {}, frame);
    Aead(kind, derive_key(secret, label)).seal({9, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8}, {}, expected);
    EXPECT_EQ(frame, expected) << label;
  }
}

TEST(SessionTest, StopsUsingEachKeyAtItsFrameLimit) {
  const SecretKey secret{{1}};
  Session session({.max_frames_per_key = 3}, secret, secret);
  for (const CipherKind kind : {CipherKind::kDatagram, CipherKind::kSerial}) {
    for (std::uint64_t packet_number = 0; packet_number < 5; ++packet_number) {
      Bytes frame = make_frame(kind);
      session.seal(kind, {0, packet_number}, {}, frame);
      EXPECT_EQ(frame == Bytes(frame.size()), packet_number >= 3);
      EXPECT_EQ(session.open(kind, {0, packet_number}, {}, frame, frame), packet_number < 3);
    }
  }
  EXPECT_EQ(session.get_sealed_count(), 10U);
}

// RFC 9001, B.1.1 and B.2, in blocks of 16 bytes.
TEST(SessionTest, DefaultFrameLimitMeetsTheConfidentialityBounds) {
  const auto frame_count = static_cast<double>(SessionParameters().max_frames_per_key);
  EXPECT_LE(frame_count * 4096 / 16, std::exp2(35));
  EXPECT_LE(frame_count * 1024 / 16, std::exp2(34.5));
}

}  // namespace
}  // namespace kestrel
