// The byte layout of a summary: a sequence of items, each with a type, a size and fields. A receiver skips unknown
// items and further fields. Numbers are varints, texts follow their size, ages are in units of 100 ms, and an empty
// peer is the receiver.
// - 0, omitted items: their count.
// - 1, link: name, state, whether it has a path to the receiver, age, last outage, and either 0, or 1 with the used and
//   the allowed bytes.
// - 2, commands: peer, link, whether they fail, age.
// - 3, stream: peer, destination, state, cause, offered and usable kbit/s, shed percent, age, last outage, whether it
//   is focused, and whether it is on its fallback.
// - 4, incoming stream: peer, destination, state, either 0, or 1 with the frame rate, and age.
//
// An outage is its number, and unless that is 0: whether it was total, a cause, its duration and the age of its end.
#include "fleet/node_summary.hpp"

#include <set>

#include "identity/name.hpp"

namespace kestrel {
namespace {

enum class ItemType : std::uint8_t { kOmittedCount, kLink, kCommands, kStream, kIncomingStream };

constexpr Duration kAgeUnit = 100ms;
constexpr std::uint64_t kMaxAgeCount = std::uint64_t{1} << 40;
constexpr std::size_t kMaxListSize = kMaxSummarySize / 4 - 2;  // Leaves room for the omitted count.

// Encoder and Decoder have the same methods, so one visit_fields for each type gives its layout in both directions.
struct Encoder {
  template <typename Number>
  void visit_number(Number value, Number /*max_value*/ = {}) {
    std::array<std::uint8_t, get_varint_size(UINT64_MAX)> buffer{};
    ByteWriter writer(buffer);
    writer.write_varint(static_cast<std::uint64_t>(value));
    std::ranges::copy(writer.get_written_bytes(), std::back_inserter(bytes));
  }
  bool visit_presence(const auto& value) {
    visit_number(value.has_value());
    return value.has_value();
  }
  void visit_age(Duration age) { visit_number(std::min<std::uint64_t>(age / kAgeUnit, kMaxAgeCount)); }
  void visit_cause(StreamCause cause) { visit_number(cause); }
  void visit_text(const auto& text) {
    visit_number(text.size());
    std::ranges::copy(text, std::back_inserter(bytes));
  }

  Bytes bytes;
};

struct Decoder {
  template <typename Number>
  void visit_number(Number& value, Number max_value = std::numeric_limits<Number>::max()) {
    value = static_cast<Number>(reader.read_varint(static_cast<std::uint64_t>(max_value)));
  }
  bool visit_presence(auto& value) {
    if (reader.read_varint(1) == 1) value.emplace();
    return value.has_value();
  }
  void visit_age(Duration& age) { age = kAgeUnit * static_cast<Duration::rep>(reader.read_varint(kMaxAgeCount)); }
  void visit_cause(StreamCause& cause) {
    const std::uint64_t code = reader.read_varint();
    cause = code < kStreamCauseNames.size() ? static_cast<StreamCause>(code) : StreamCause::kUnknown;
  }
  void visit_text(std::string& text) {
    const ByteView bytes = reader.read_bytes(reader.read_varint());
    text.assign(bytes.begin(), bytes.end());
    if (!text.empty() && !is_valid_name(text)) reader.invalidate();
  }

  ByteReader reader;
};

template <typename Value, typename Expected>
concept Is = std::same_as<std::remove_const_t<Value>, Expected>;

void visit_fields(auto& visitor, Is<std::uint32_t> auto& count) { visitor.visit_number(count); }

void visit_fields(auto& visitor, Is<PastOutage> auto& outage) {
  visitor.visit_number(outage.number);
  if (outage.number == 0) return;
  visitor.visit_number(outage.is_total);
  visitor.visit_cause(outage.cause);
  visitor.visit_age(outage.duration);
  visitor.visit_age(outage.end_age);
}

void visit_fields(auto& visitor, Is<ReportedLink> auto& link) {
  visitor.visit_text(link.name);
  visitor.visit_number(link.state, LinkHealth::kDown);
  visitor.visit_number(link.has_recipient_path);
  visitor.visit_age(link.state_age);
  visit_fields(visitor, link.past_outage);
  if (!visitor.visit_presence(link.usage)) return;
  visitor.visit_number(link.usage->used_bytes);
  visitor.visit_number(link.usage->allowance_bytes);
}

void visit_fields(auto& visitor, Is<ReportedCommands> auto& commands) {
  visitor.visit_text(commands.peer);
  visitor.visit_text(commands.link);
  visitor.visit_number(commands.is_failing);
  visitor.visit_age(commands.state_age);
}

void visit_fields(auto& visitor, Is<ReportedStream> auto& stream) {
  visitor.visit_text(stream.peer);
  visitor.visit_text(stream.destination);
  visitor.visit_number(stream.state, VideoState::kStopped);
  visitor.visit_cause(stream.cause);
  visitor.visit_number(stream.offered_rate_kbit);
  visitor.visit_number(stream.usable_rate_kbit);
  visitor.visit_number(stream.shed_percent, std::uint32_t{100});
  visitor.visit_age(stream.state_age);
  visit_fields(visitor, stream.past_outage);
  visitor.visit_number(stream.is_focused);
  visitor.visit_number(stream.is_on_fallback);
}

void visit_fields(auto& visitor, Is<ReportedIncomingStream> auto& stream) {
  visitor.visit_text(stream.peer);
  visitor.visit_text(stream.destination);
  visitor.visit_number(stream.state, VideoState::kStopped);
  if (visitor.visit_presence(stream.frame_rate)) visitor.visit_number(*stream.frame_rate);
  visitor.visit_age(stream.state_age);
}

void visit_lists(Is<NodeSummary> auto& summary, auto visit_list) {
  visit_list(ItemType::kLink, summary.links);
  visit_list(ItemType::kCommands, summary.commands);
  visit_list(ItemType::kStream, summary.streams);
  visit_list(ItemType::kIncomingStream, summary.incoming_streams);
}

void append_item(Encoder& encoder, ItemType type, const auto& item) {
  Encoder fields;
  visit_fields(fields, item);
  encoder.visit_number(type);
  encoder.visit_text(fields.bytes);
}

template <typename Item>
bool has_repeats(const std::vector<Item>& items, std::string Item::* member) {
  std::set<std::string_view> texts;
  return std::ranges::any_of(items, [&](const Item& item) { return !texts.insert(item.*member).second; });
}

}  // namespace

void limit_summary_size(NodeSummary& summary) {
  visit_lists(summary, [&](ItemType type, auto& items) {
    const auto count_fitting_items = [&] {
      Encoder encoder;
      std::size_t count = 0;
      for (; count < items.size(); ++count) {
        append_item(encoder, type, items[count]);
        if (encoder.bytes.size() > kMaxListSize) break;
      }
      return count;
    };
    if (count_fitting_items() == items.size()) return;
    std::ranges::stable_partition(items, [](const auto& item) { return item.has_problem(); });
    const std::size_t count = count_fitting_items();
    summary.omitted_count += items.size() - count;
    items.resize(count);
  });
}

Bytes encode_summary(const NodeSummary& summary) {
  Encoder encoder;
  visit_lists(summary, [&](ItemType type, const auto& items) {
    for (const auto& item : items) append_item(encoder, type, item);
  });
  if (summary.omitted_count > 0) append_item(encoder, ItemType::kOmittedCount, summary.omitted_count);
  return std::move(encoder.bytes);
}

// Skips unknown items, and the bytes after an item's known fields, so that a later release can add both.
std::optional<NodeSummary> parse_summary(ByteView bytes) {
  NodeSummary summary;
  for (ByteReader reader(bytes); reader.get_remaining_size() > 0;) {
    const std::uint64_t code = reader.read_varint();
    Decoder decoder{ByteReader(reader.read_bytes(reader.read_varint()))};
    if (code == to_index(ItemType::kOmittedCount)) visit_fields(decoder, summary.omitted_count);
    visit_lists(summary, [&](ItemType type, auto& items) {
      if (code == to_index(type)) visit_fields(decoder, items.emplace_back());
    });
    if (!reader.is_valid() || !decoder.reader.is_valid()) return std::nullopt;
  }
  if (has_repeats(summary.links, &ReportedLink::name) || has_repeats(summary.commands, &ReportedCommands::peer)) {
    return std::nullopt;
  }
  return summary;
}

}  // namespace kestrel
