#include "group/hello_pieces.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(HelloPiecesTest, PiecesJoinInAnyOrderAndNeverAcrossHellos) {
  EXPECT_EQ(split_hello(Bytes(100, 1), 100), std::vector<Bytes>(1, Bytes(100, 1)));
  const std::vector<Bytes> old_pieces = split_hello(Bytes(250, 1), 100);
  const std::vector<Bytes> pieces = split_hello(Bytes(250, 2), 100);
  ASSERT_EQ(pieces.size(), 3);
  for (const Bytes& piece : pieces) EXPECT_TRUE(is_hello_piece(piece) && piece.size() <= 100);
  HelloAssembler assembler;
  for (const Bytes& piece : {old_pieces[1], pieces[2], pieces[0], pieces[2]}) EXPECT_FALSE(assembler.add_piece(piece));
  EXPECT_EQ(assembler.add_piece(pieces[1]), Bytes(250, 2));
}

}  // namespace
}  // namespace kestrel
