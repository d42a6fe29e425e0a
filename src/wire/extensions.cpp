#include "wire/extensions.hpp"

namespace kestrel {

std::size_t get_extension_size(const Extension& extension) {
  return get_varint_size(static_cast<std::uint16_t>(extension.type)) + get_varint_size(extension.value.size()) +
         extension.value.size();
}

void write_extension(ByteWriter& writer, const Extension& extension) {
  writer.write_varint(static_cast<std::uint16_t>(extension.type));
  writer.write_varint(extension.value.size());
  writer.write_bytes(extension.value);
}

Extension read_extension(ByteReader& reader) {
  return {static_cast<ExtensionType>(reader.read_varint(UINT16_MAX)), reader.read_bytes(reader.read_varint())};
}

ExtensionList ExtensionList::read_list(ByteReader& reader) {
  ExtensionList list;
  while (reader.get_remaining_size() > 0) list.add_extension(read_extension(reader));
  return list;
}

ExtensionList ExtensionList::read_sized_list(ByteReader& reader) {
  ByteReader list_reader(reader.read_bytes(reader.read_varint()));
  ExtensionList list = read_list(list_reader);
  if (!list_reader.is_valid()) reader.invalidate();
  return list;
}

void ExtensionList::write_sized_list(ByteWriter& writer) const {
  writer.write_varint(bytes_.size());
  writer.write_bytes(bytes_);
}

std::optional<ByteView> ExtensionList::find_value(ExtensionType type) const {
  for (ByteReader reader(bytes_); reader.get_remaining_size() > 0;) {
    if (const Extension extension = read_extension(reader); extension.type == type) return extension.value;
  }
  return std::nullopt;
}

void ExtensionList::add_extension(const Extension& extension) {
  const std::size_t size = get_extension_size(extension);
  bytes_.resize(bytes_.size() + size);
  ByteWriter writer(MutableByteView(bytes_).last(size));
  write_extension(writer, extension);
}

void ExtensionList::add_varint(ExtensionType type, std::uint64_t value) {
  std::array<std::uint8_t, get_varint_size(UINT64_MAX)> buffer{};
  ByteWriter writer(buffer);
  writer.write_varint(value);
  add_extension({type, writer.get_written_bytes()});
}

}  // namespace kestrel
