#include "fleet/messages.hpp"

#include "engine/engine.hpp"

namespace kestrel {
namespace {

// Encoder and Decoder have the same methods, so one function for each type gives its layout in both directions.
class Encoder {
 public:
  Bytes bytes;

  template <typename Integer>
  void visit_number(Integer value, Integer /*max_value*/ = {}) {
    std::array<std::uint8_t, get_varint_size(UINT64_MAX)> buffer{};
    ByteWriter writer(buffer);
    writer.write_varint(static_cast<std::uint64_t>(value));
    bytes.insert(bytes.end(), buffer.begin(), buffer.begin() + writer.get_size());
  }

  template <typename Integer>
  void visit_hash(Integer value) {
    for (std::size_t index = sizeof value; index-- > 0;) bytes.push_back(value >> 8 * index);
  }

  template <typename Container>
  void visit_bytes(const Container& value) {
    visit_number(value.size());
    bytes.insert(bytes.end(), value.begin(), value.end());
  }

  template <typename Item>
  void visit_size(const std::vector<Item>& items) {
    visit_number(items.size());
  }
};

class Decoder {
 public:
  ByteReader reader;

  template <typename Integer>
  void visit_number(Integer& value, Integer max_value = std::numeric_limits<Integer>::max()) {
    value = static_cast<Integer>(reader.read_varint(static_cast<std::uint64_t>(max_value)));
  }

  template <typename Integer>
  void visit_hash(Integer& value) {
    value = reader.read_integer(sizeof value);
  }

  template <typename Container>
  void visit_bytes(Container& value) {
    const ByteView bytes = reader.read_bytes(reader.read_varint());
    value.assign(bytes.begin(), bytes.end());
  }

  template <typename Item>
  void visit_size(std::vector<Item>& items) {
    items.resize(reader.read_varint(reader.get_remaining_size()));
  }
};

template <typename Value, typename Expected>
concept Is = std::same_as<std::remove_const_t<Value>, Expected>;

void visit_fields(auto& visitor, Is<NameHash> auto& hash) { visitor.visit_hash(hash); }

void visit_fields(auto& visitor, Is<DocumentId> auto& id) {
  visitor.visit_number(id.version);
  if (id.version != 0) visitor.visit_hash(id.digest);
}

void visit_fields(auto& visitor, Is<StreamSummary> auto& stream) {
  visitor.visit_bytes(stream.receiver);
  visitor.visit_bytes(stream.destination);
  visitor.visit_number(stream.cause, StreamCause::kNotArriving);
  visitor.visit_number(stream.is_stopped);
  visitor.visit_number(stream.offered_rate_kbit);
  visitor.visit_number(stream.usable_rate_kbit);
}

void visit_fields(auto& visitor, Is<LinkSummary> auto& link) {
  visitor.visit_bytes(link.name);
  visitor.visit_number(link.type, LinkType::kSerial);
  visitor.visit_number(link.health, LinkHealth::kUnused);
  visitor.visit_number(link.has_watcher_path);
  visitor.visit_number(link.carries_commands);
  visitor.visit_number(link.is_metered);
  if (!link.is_metered) return;
  visitor.visit_number(link.allowance_state, AllowanceState::kSpent);
  visitor.visit_number(link.used_bytes);
  visitor.visit_number(link.allowance_bytes);
}

void visit_fields(auto& visitor, Is<RouteSummary> auto& route) {
  visitor.visit_bytes(route.prefix);
  visitor.visit_bytes(route.peer);
}

void visit_list(auto& visitor, auto& items) {
  visitor.visit_size(items);
  for (auto& item : items) visit_fields(visitor, item);
}

void visit_fields(auto& visitor, Is<Announcement> auto& message) {
  visitor.visit_number(message.is_reply);
  visitor.visit_number(message.is_watching);
  visitor.visit_number(message.operator_id);
  for (auto& id : message.documents) visit_fields(visitor, id);
  visit_list(visitor, message.covered_peers);
  for (auto& update : message.updates) visitor.visit_bytes(update);
}

void visit_position(auto& visitor, auto& message) {
  visitor.visit_number(message.kind, DocumentKind::kPriorities);
  visit_fields(visitor, message.id);
  visitor.visit_number(message.offset);
}

void visit_fields(auto& visitor, Is<ChunkRequest> auto& message) { visit_position(visitor, message); }

void visit_fields(auto& visitor, Is<Chunk> auto& message) {
  visit_position(visitor, message);
  visitor.visit_number(message.total_size);
  visitor.visit_bytes(message.bytes);
}

void visit_fields(auto& visitor, Is<SummaryUpdate> auto& message) {
  auto& summary = message.summary;
  visitor.visit_hash(message.sequence);
  visitor.visit_number(summary.roster_version);
  visitor.visit_number(summary.priorities_version);
  visitor.visit_number(summary.has_failing_commands);
  visitor.visit_bytes(summary.refused_source);
  visit_list(visitor, summary.streams);
  visit_list(visitor, summary.links);
  visit_list(visitor, summary.routes);
  visit_list(visitor, summary.lost_peers);
  visit_list(visitor, summary.reachable_peers);
}

void visit_fields(auto& visitor, Is<SummaryAck> auto& message) { visitor.visit_hash(message.sequence); }

std::size_t get_encoded_size(const auto& items) {
  Encoder encoder;
  visit_list(encoder, items);
  return encoder.bytes.size();
}

}  // namespace

Bytes encode_fleet_message(const FleetMessage& message) {
  Encoder encoder;
  encoder.visit_number(message.index());
  std::visit([&](const auto& body) { visit_fields(encoder, body); }, message);
  return std::move(encoder.bytes);
}

// Bytes after the known fields are ignored, so that a later version can append some.
std::optional<FleetMessage> parse_fleet_message(ByteView bytes) {
  const std::array<FleetMessage, std::variant_size_v<FleetMessage>> empty_messages = {
      Announcement(), ChunkRequest(), Chunk(), SummaryUpdate(), SummaryAck()};
  Decoder decoder{ByteReader(bytes)};
  FleetMessage message = empty_messages[decoder.reader.read_varint(empty_messages.size() - 1)];
  std::visit([&](auto& body) { visit_fields(decoder, body); }, message);
  return decoder.reader.is_valid() ? std::optional(std::move(message)) : std::nullopt;
}

void limit_summary_size(NodeSummary& summary) {
  while (encode_fleet_message(SummaryUpdate{.summary = summary}).size() > kMaxMessageSize) {
    const std::size_t max_size =
        std::max({get_encoded_size(summary.streams), get_encoded_size(summary.links), get_encoded_size(summary.routes),
                  get_encoded_size(summary.lost_peers), get_encoded_size(summary.reachable_peers)});
    const auto shorten_list = [&](auto& items) {
      if (get_encoded_size(items) == max_size) items.resize(items.size() * 7 / 8);
    };
    shorten_list(summary.streams);
    shorten_list(summary.links);
    shorten_list(summary.routes);
    shorten_list(summary.lost_peers);
    shorten_list(summary.reachable_peers);
  }
}

}  // namespace kestrel
