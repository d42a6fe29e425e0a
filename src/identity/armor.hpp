// The text form of certificates and policies: base64 between a BEGIN and an END line.
#pragma once

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace kestrel {

inline constexpr std::string_view kCertificateLabel = "CERTIFICATE";
inline constexpr std::string_view kPolicyLabel = "POLICY";

std::string encode_armor(std::string_view label, ByteView bytes);
// Returns every block with `label`. Ignores the text around the blocks and the whitespace inside them, so a block may
// be pasted from a message. Fails for a damaged block, and for text that is not blank and has no block.
Result<std::vector<Bytes>> decode_armor(std::string_view label, std::string_view text);

}  // namespace kestrel
