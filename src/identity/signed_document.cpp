#include "identity/signed_document.hpp"

#include "base/strings.hpp"
#include "identity/name.hpp"

namespace kestrel {

DocumentWriter::DocumentWriter(const SigningKey& key) : key_(key) {
  write_key_id(compute_key_id(key.get_public_key()));
}

void DocumentWriter::write_varint(std::uint64_t value) {
  std::array<std::uint8_t, get_varint_size(UINT64_MAX)> buffer{};
  ByteWriter writer(buffer);
  writer.write_varint(value);
  write_bytes(writer.get_written_bytes());
}

void DocumentWriter::write_key_id(KeyId id) {
  std::array<std::uint8_t, sizeof(KeyId)> buffer{};
  ByteWriter(buffer).write_integer(static_cast<std::uint64_t>(id), buffer.size());
  write_bytes(buffer);
}

void DocumentWriter::write_name(std::string_view name) {
  write_varint(name.size());
  write_bytes(to_bytes(name));
}

void DocumentWriter::write_names(std::span<const std::string> names) {
  write_varint(names.size());
  for (const std::string& name : names) write_name(name);
}

Bytes DocumentWriter::sign_document(std::string_view domain) {
  write_bytes(key_.sign_message(domain, bytes_));
  return std::move(bytes_);
}

ByteReader open_document(ByteView document, std::size_t max_size) {
  const bool has_valid_size = document.size() >= sizeof(Signature) && document.size() <= max_size;
  ByteReader reader(has_valid_size ? document.first(document.size() - sizeof(Signature)) : ByteView());
  if (!has_valid_size) reader.invalidate();
  return reader;
}

KeyId read_key_id(ByteReader& reader) { return KeyId{reader.read_integer(sizeof(KeyId))}; }

std::string read_name(ByteReader& reader) {
  const std::string_view name = to_text(reader.read_bytes(reader.read_varint()));
  if (!is_valid_name(name)) reader.invalidate();
  return std::string(name);
}

std::vector<std::string> read_names(ByteReader& reader) {
  std::vector<std::string> names;
  for (std::uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
    names.push_back(read_name(reader));
  }
  return names;
}

bool verify_document(const Key& public_key, std::string_view domain, ByteView document) {
  Signature signature{};
  if (document.size() < signature.size()) return false;
  copy_bytes(document.last(signature.size()), signature);
  return verify_signature(public_key, domain, document.first(document.size() - signature.size()), signature);
}

}  // namespace kestrel
