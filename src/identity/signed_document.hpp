// The encoding that certificates and policies share: the signer's KeyId, fields, an extension list and a signature.
#pragma once

#include "crypto/signature.hpp"
#include "identity/authority.hpp"

namespace kestrel {

// Has the methods of ByteWriter that documents need, and grows as required.
class DocumentWriter {
 public:
  explicit DocumentWriter(const SigningKey& key);

  void write_bytes(ByteView bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void write_varint(std::uint64_t value);
  void write_key_id(KeyId id);
  void write_name(std::string_view name);
  void write_names(std::span<const std::string> names);
  // Appends the signature, and returns the document.
  Bytes sign_document(std::string_view domain);

 private:
  const SigningKey& key_;
  Bytes bytes_;
};

// Returns a reader for everything before the signature. It is invalid if `document` exceeds `max_size`.
ByteReader open_document(ByteView document, std::size_t max_size);
KeyId read_key_id(ByteReader& reader);
// Each invalidates `reader` unless is_valid_name holds.
std::string read_name(ByteReader& reader);
std::vector<std::string> read_names(ByteReader& reader);

bool verify_document(const Key& public_key, std::string_view domain, ByteView document);

}  // namespace kestrel
