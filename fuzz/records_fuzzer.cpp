// Frame headers, records, extensions and symbols. What parses must encode to bytes that parse, and encode the same
// again.
#include "fuzz_target.hpp"
#include "wire/compact_slots.hpp"
#include "wire/piece_assembler.hpp"
#include "wire/symbol.hpp"

namespace kestrel {
namespace {

Bytes encode_records(const std::vector<Record>& records, std::size_t input_size) {
  Bytes bytes(input_size + 32 * records.size());
  ByteWriter writer(bytes);
  for (const Record& record : records) {
    // A record that follows the previous one may pass the largest explicit sequence number.
    const auto* packet = std::get_if<PacketRecord>(&record);
    if (packet == nullptr || packet->sequence >> 48 == 0) {
      std::visit([&](const auto& value) { write_record(writer, value); }, record);
    }
  }
  bytes.resize(writer.get_size());
  return bytes;
}

}  // namespace

void run_input(ByteView input) {
  if (const std::optional<FrameHeader> header = read_frame_header(input)) {
    Bytes bytes(header->get_size());
    ByteWriter writer(bytes);
    write_frame_header(writer, expand_frame_header(*header, input.size() << 30, TimePoint{1h}, 1));
    KESTREL_CHECK(std::ranges::equal(bytes, input.first(bytes.size())));
  }
  parse_symbol(input, TimePoint{});
  ByteReader reader(input);
  const ExtensionList extensions = ExtensionList::read_sized_list(reader);
  KESTREL_CHECK(!reader.is_valid() || extensions.get_sized_list_size() <= input.size());
  static_cast<void>(extensions.find_value(ExtensionType::kFeatures));

  std::vector<Record> records;
  if (!parse_records(input, records)) return;
  CompactSlots slots;
  PieceAssembler pieces;
  std::uint64_t packet_number = 0;
  for (const Record& record : records) {
    if (const auto* packet = std::get_if<PacketRecord>(&record)) {
      KESTREL_CHECK(packet->floor <= packet->sequence &&
                    packet->first_unit * kUnitSize + packet->bytes.size() <= packet->payload_size);
      slots.add_record(packet->flow, packet->floor, 1);
    } else if (const auto* compact = std::get_if<CompactRecord>(&record)) {
      static_cast<void>(slots.expand_record(*compact, 0));
    } else if (const auto* piece = std::get_if<PieceRecord>(&record);
               piece != nullptr && pieces.add_piece(*piece, ++packet_number)) {
      static_cast<void>(pieces.parse_parity());
    }
  }
  const Bytes encoded = encode_records(records, input.size());
  KESTREL_CHECK(parse_records(encoded, records));
  KESTREL_CHECK(encode_records(records, input.size()) == encoded);
}

}  // namespace kestrel
