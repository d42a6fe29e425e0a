#include "traffic/cursor_on_target.hpp"

#include <algorithm>
#include <string_view>
#include "base/strings.hpp"

namespace kestrel {
namespace {

struct Event {
  std::string_view type;
  std::string_view uid;
  std::string_view detail;  // XML.
  bool is_whole = true;     // The payload is exactly this event.
};

bool contains_text(std::string_view text, std::string_view pattern) {
  return text.find(pattern) != std::string_view::npos;
}

std::string_view trim_whitespace(std::string_view text) {
  while (!text.empty() && static_cast<std::uint8_t>(text.front()) <= ' ') text.remove_prefix(1);
  while (!text.empty() && static_cast<std::uint8_t>(text.back()) <= ' ') text.remove_suffix(1);
  return text;
}

// Reads only the attributes of the root element, so a uid or type in a child element is never mistaken for the event's.
Event parse_xml_event(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text = trim_whitespace(text);
  if (text.starts_with("<?xml")) take_field(text, '>');
  text = trim_whitespace(text);
  constexpr std::string_view kRootTag = "<event";
  if (!text.starts_with(kRootTag)) return {};
  text.remove_prefix(kRootTag.size());

  Event event;
  while (text = trim_whitespace(text), !text.starts_with('>')) {
    const std::string_view name = trim_whitespace(take_field(text, '='));
    text = trim_whitespace(text);
    if (!text.starts_with('"') && !text.starts_with('\'')) return {};
    const char quote = text.front();
    text.remove_prefix(1);
    const std::string_view value = take_field(text, quote);
    if (name == "type") event.type = value;
    if (name == "uid") event.uid = value;
  }
  event.is_whole = text.ends_with("</event>") && !contains_text(text, kRootTag);
  event.detail = text;
  return event;
}

// Returns the first length-delimited field with `field_number`, or as much of it as `message` holds, and clears
// `is_whole` if that is not all of it. Returns an empty view if the field is absent.
ByteView find_protobuf_field(ByteView message, std::uint64_t field_number, bool& is_whole) {
  enum WireType : std::uint8_t { kVarint = 0, kFixed64 = 1, kLengthDelimited = 2, kFixed32 = 5 };
  ByteReader reader(message);
  while (reader.get_remaining_size() > 0) {
    const std::uint64_t tag = reader.read_varint();
    const std::uint64_t wire_type = tag & 7;
    if (wire_type == kLengthDelimited) {
      const std::uint64_t size = reader.read_varint();
      is_whole &= size <= reader.get_remaining_size();
      const ByteView value = reader.read_bytes(std::min<std::uint64_t>(size, reader.get_remaining_size()));
      if (tag >> 3 == field_number) return value;
    } else if (wire_type == kVarint) {
      reader.read_varint();
    } else if (wire_type == kFixed64 || wire_type == kFixed32) {
      reader.read_bytes(wire_type == kFixed64 ? 8 : 4);
    } else {
      reader.invalidate();
    }
  }
  return {};
}

// The fields are TakMessage.cotEvent = 2, CotEvent.type = 1, CotEvent.uid = 5, CotEvent.detail = 15 and
// Detail.xmlDetail = 1.
Event parse_protobuf_event(ByteView message) {
  Event event;
  const ByteView fields = find_protobuf_field(message, 2, event.is_whole);
  event.type = to_text(find_protobuf_field(fields, 1, event.is_whole));
  event.uid = to_text(find_protobuf_field(fields, 5, event.is_whole));
  event.detail = to_text(find_protobuf_field(find_protobuf_field(fields, 15, event.is_whole), 1, event.is_whole));
  return event;
}

bool has_type_prefix(const Event& event, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return event.type.starts_with(prefix); });
}

Event parse_event(ByteView payload) {
  constexpr std::string_view kProtobufMagic = "\xbf\x01\xbf";
  return to_text(payload).starts_with(kProtobufMagic) ? parse_protobuf_event(payload.subspan(kProtobufMagic.size()))
                                                      : parse_xml_event(to_text(payload));
}

}  // namespace

bool is_cot_event(ByteView payload) { return !parse_event(payload).type.empty(); }

PacketTraits get_cot_traits(ByteView payload) {
  const Event event = parse_event(payload);
  // Alarms and their cancellation, chat and its receipts, and casualty evacuation requests.
  if (has_type_prefix(event, {"b-a-", "b-t-f", "b-r-f-h-c"}) || contains_text(event.detail, "<emergency") ||
      contains_text(event.detail, "<__chat")) {
    return {.is_urgent = true, .is_deferrable = true, .is_unordered = true};
  }
  // Tracks, and the point that a sensor looks at.
  if (!has_type_prefix(event, {"a-", "b-m-p-s-p-i"}) || event.uid.empty() || !event.is_whole) return {};
  return {.supersession_key = std::hash<std::string_view>()(event.uid) | std::uint64_t{1} << 63, .is_unordered = true};
}

}  // namespace kestrel
