// The byte layout of a focus message, which travels in the position class: a byte that requests a reply, the highest
// version received from the addressee, the sender's version, the duration and the age in ms, and the names of the
// focused node (empty to end the focus) and of the issuer. A version is a counter and a nonce of 4 bytes.
#include "engine/video/video_focus.hpp"

#include "base/strings.hpp"
#include "identity/name.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kNonceSize = sizeof(FocusVersion::nonce);
constexpr Duration kMaxAge = 24h * 365;

void write_version(ByteWriter& writer, const FocusVersion& version) {
  writer.write_varint(version.counter);
  writer.write_integer(version.nonce, kNonceSize);
}

FocusVersion read_version(ByteReader& reader) {
  return {reader.read_varint(INT64_MAX), static_cast<std::uint32_t>(reader.read_integer(kNonceSize))};
}

std::string read_name(ByteReader& reader) {
  const std::string_view name = to_text(reader.read_bytes(reader.read_varint()));
  if (!name.empty() && !is_valid_name(name)) reader.invalidate();
  return std::string(name);
}

Duration read_duration(ByteReader& reader, Duration max_duration) {
  return static_cast<std::int64_t>(reader.read_varint(max_duration / 1ms)) * 1ms;
}

}  // namespace

Bytes encode_focus_message(const FocusMessage& message, TimePoint now) {
  const VideoFocus& focus = message.focus;
  Bytes bytes(64 + focus.node_name.size() + focus.issuer_name.size());
  ByteWriter writer(bytes);
  writer.write_byte(message.requests_reply ? 1 : 0);
  write_version(writer, message.acknowledged_version);
  write_version(writer, focus.version);
  writer.write_varint(focus.duration / 1ms);
  writer.write_varint(std::clamp(now - focus.issue_time, 0us, kMaxAge) / 1ms);
  for (const std::string& name : {focus.node_name, focus.issuer_name}) {
    writer.write_varint(name.size());
    writer.write_bytes(to_bytes(name));
  }
  bytes.resize(writer.get_size());
  return bytes;
}

std::optional<FocusMessage> parse_focus_message(ByteView bytes, TimePoint now) {
  ByteReader reader(bytes);
  FocusMessage message;
  message.requests_reply = (reader.read_byte() & 1) != 0;
  message.acknowledged_version = read_version(reader);
  VideoFocus& focus = message.focus;
  focus.version = read_version(reader);
  focus.duration = read_duration(reader, kMaxFocusDuration);
  focus.issue_time = now - read_duration(reader, kMaxAge);
  focus.node_name = read_name(reader);
  focus.issuer_name = read_name(reader);
  return reader.is_valid() ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace kestrel
