#include "engine/flow/flow_sender.hpp"

#include <bit>

#include "fec/erasure_code.hpp"
#include "wire/symbol.hpp"

namespace kestrel {
namespace {

// Well below the time after which the receiver forgets an idle flow.
constexpr Duration kAnnouncementLifetime = 15s;
// For this long after a change, an acknowledgement may be that of the previous description.
constexpr Duration kReannouncementDuration = 1s;
constexpr double kOfferTimeConstant = 2;
// Several reports of a serial link.
constexpr Duration kConfirmationTimeout = 300ms;
constexpr std::size_t kMaxUnconfirmedCount = 64;

}  // namespace

ByteView FlowSender::Packet::get_payload() const { return symbol.get_bytes().subspan(kSymbolHeaderSize); }

FlowSender::FlowSender(SendContext& context, FlowDescription description)
    : context_(context), state_(context.state), description_(std::move(description)), first_offer_time_(get_now()) {}

FlowSender::~FlowSender() {
  for (; !packets_.empty(); pop_packet()) finish_packet(packets_.front(), DropReason::kNoSession);
  for (; !unconfirmed_.empty(); unconfirmed_.pop_back()) state_.count_drop(get_class(), DropReason::kExpired);
}

void FlowSender::count_offer(std::size_t size) {
  const TimePoint now = get_now();
  offer_time_ = state_.offer_times[to_index(get_class())] = now;
  offered_bytes_.add_value(static_cast<double>(size), now);
}

double FlowSender::get_offered_rate() const {
  const double age = std::max(0.1, to_seconds(get_now() - first_offer_time_));
  return offered_bytes_.get_rate(get_now()) / (1 - std::exp(-age / kOfferTimeConstant));
}

void FlowSender::adjust_held_bytes(std::ptrdiff_t change) {
  held_bytes_ += change;
  if (description_.kind != FlowKind::kChannel) context_.memory.add_bytes(change);
}

FlowSender::Packet& FlowSender::append_packet(const OfferedPacket& offered) {
  Packet& packet = packets_.push_back();
  packet.symbol = make_symbol(offered.payload.size(), offered.is_uncompressed, offered.ingress_time);
  copy_bytes(offered.payload, packet.symbol.get_bytes().subspan(kSymbolHeaderSize));
  packet.ingress_time = offered.ingress_time;
  packet.missing_units = packet.unsent_units = make_unit_mask(0, offered.payload.size());
  // A packet from the flow's queue is sent in the same pass, before expire_packets could extend it.
  packet.is_extended =
      is_real_time(get_class()) && get_paths().is_extended && state_.node.may_extend_deadline(offered.ingress_time);
  packet.prefers_radio = offered.prefers_radio;
  packet.is_deferrable = offered.is_deferrable;
  packet.is_selected = offered.is_selected;
  packet.is_unordered = offered.is_unordered;
  packet.is_uncompressed = offered.is_uncompressed;
  packet.is_counted = description_.kind == FlowKind::kService;
  adjust_held_bytes(static_cast<std::ptrdiff_t>(packet.symbol.size()));
  return packet;
}

void FlowSender::replace_with_tombstone(Packet& packet) {
  // TCP acknowledgements are cumulative, so replacing one loses nothing.
  if (!packet.is_unordered) state_.count_drop(get_class(), DropReason::kSuperseded);
  adjust_held_bytes(-static_cast<std::ptrdiff_t>(packet.get_payload().size()));
  packet.symbol = make_symbol(0, false, packet.ingress_time);
  packet.missing_units = packet.unsent_units = make_unit_mask(0, 0);
  packet.is_unordered = packet.is_counted = true;
  packet.supersession_key = 0;
}

FlowRecord FlowSender::build_announcement() const {
  return {description_.id, description_.kind,
          description_.policy == Policy::kDuplicate || description_.policy == Policy::kFec, description_.context,
          allowance_};
}

void FlowSender::set_allowance(Duration allowance) {
  if (std::exchange(allowance_, allowance) != allowance) allowance_time_ = get_now();
}

std::size_t FlowSender::get_announcement_size() const {
  const bool is_known = get_now() - announced_time_ < kAnnouncementLifetime &&
                        announced_time_ > allowance_time_ + kReannouncementDuration;
  return is_known ? 0 : get_record_size(build_announcement());
}

std::size_t FlowSender::get_record_overhead() const {
  return get_announcement_size() + get_varint_size(to_index(description_.id)) + get_varint_size(packets_.get_end()) +
         get_varint_size(packets_.size()) + 5;
}

void FlowSender::reserve_record(PeerPath& path, std::size_t size, TimePoint deadline) {
  const std::size_t announcement_size = get_announcement_size();
  context_.writer.reserve_space(path, size + announcement_size);
  const std::uint64_t packet_number = path.model.log.get_next_packet_number();
  if (announcement_size > 0 && std::exchange(announcement_frames_[path.id], packet_number) != packet_number) {
    context_.writer.append_data(path, build_announcement(), deadline);
  }
}

std::uint64_t FlowSender::send_source(PeerPath& path, std::uint64_t sequence, std::uint64_t units, ByteUse use,
                                      std::uint32_t tag, bool leaves_frame_open) {
  Packet& packet = packets_[sequence];
  packet.is_new = false;
  const ByteView payload = packet.get_payload();
  PacketRecord record{.flow = description_.id,
                      .sequence = sequence,
                      .floor = packets_.get_begin(),
                      .is_deferrable = packet.is_deferrable,
                      .is_unordered = packet.is_unordered,
                      .is_uncompressed = packet.is_uncompressed,
                      .payload_size = payload.size(),
                      .first_unit = static_cast<std::size_t>(std::countr_zero(units))};
  if (is_real_time(get_class())) {
    record.age = to_ticks(get_now(), kCoarseTick) - to_ticks(packet.ingress_time, kCoarseTick);
  }
  const std::size_t offset = record.first_unit * kUnitSize;
  record.bytes = payload.subspan(
      offset, std::min(payload.size() - offset, std::countr_one(units >> record.first_unit) * kUnitSize));
  const std::size_t max_size = context_.writer.get_max_record_size(path, get_class());
  if (const std::size_t size = get_record_size(record) + get_announcement_size(); size > max_size) {
    // Becoming a fragment adds two bytes. One unit always goes, even where that exceeds the preferred size.
    const std::size_t overhead = size - record.bytes.size() + 2;
    const std::size_t unit_count = std::max<std::size_t>(1, (max_size - std::min(max_size, overhead)) / kUnitSize);
    record.bytes = record.bytes.first(std::min(record.bytes.size(), unit_count * kUnitSize));
  }
  const SentItem item{.flow = record.flow,
                      .sequence = sequence,
                      .floor = record.floor,
                      .units = make_unit_mask(record.first_unit, record.bytes.size()),
                      .tag = tag};
  reserve_record(path, get_record_size(record), get_deadline(packet));
  context_.writer.append_data(path, record, item, use, get_deadline(packet));
  // Records that are kept small for the sake of commands must not add up to a large frame. Rate control sees a frame
  // only when it is closed, so a full one that stayed open would let a second one pass.
  const std::size_t capacity = context_.writer.get_frame_capacity(path);
  const std::size_t used_size = capacity - std::min(capacity, context_.writer.get_free_space(path));
  const bool is_full =
      has_limited_frames(get_class()) && used_size > (max_size < capacity ? max_size / 2 : capacity * 3 / 4);
  if ((path.link.is_paced() || is_full) && !leaves_frame_open) context_.writer.flush_frame(path);
  return item.units;
}

void FlowSender::send_parity(PeerPath& path, std::uint64_t first, std::size_t count, std::optional<std::uint8_t> row,
                             std::uint32_t tag) {
  std::array<ByteView, kMaxWindowSize> sources;
  std::size_t size = 0;
  bool is_deferrable = true;
  for (std::size_t index = 0; index < count; ++index) {
    is_deferrable &= packets_[first + index].is_deferrable;
    sources[index] = packets_[first + index].symbol.get_bytes();
    size = std::max(size, sources[index].size());
  }
  std::array<std::uint8_t, kMaxSymbolSize> storage;
  const Packet& newest = packets_[first + count - 1];
  ParityRecord record{.flow = description_.id,
                      .first_sequence = first,
                      .floor = packets_.get_begin(),
                      .count = static_cast<std::uint8_t>(count),
                      .is_deferrable = is_deferrable,
                      .bytes = ByteView(storage).first(size)};
  reserve_record(path, get_record_size(record), get_deadline(newest));
  record.row = row.value_or(get_implied_row(path.model.log.get_next_packet_number()));
  encode_parity(std::span(sources).first(count), record.row, MutableByteView(storage).first(size));
  const SentItem item{
      .flow = record.flow, .sequence = first, .floor = record.floor, .tag = tag, .kind = SentItem::Kind::kParity};
  context_.writer.append_data(path, record, item, get_deadline(newest));
  if (path.link.is_paced()) context_.writer.flush_frame(path);
}

void FlowSender::handle_item_outcome(PeerPath& path, const SentItem& item, bool has_arrived) {
  // Any acknowledged record shows that the peer knows the flow, because records go without the description only then.
  if (has_arrived && (item.kind == SentItem::Kind::kAnnouncement || get_announcement_size() == 0)) {
    announced_time_ = get_now();
  }
  if (item.kind == SentItem::Kind::kAnnouncement || (has_arrived && confirm_expired_packet(item))) return;
  handle_outcome(path, item, has_arrived);
}

bool FlowSender::confirm_expired_packet(const SentItem& item) {
  const bool is_parity = item.kind == SentItem::Kind::kParity;
  const auto packet = std::ranges::lower_bound(unconfirmed_, item.sequence, {}, &UnconfirmedPacket::sequence);
  // The tag of the duplicate policy's parity is the size of its window.
  if (packet == unconfirmed_.end() || packet->sequence >= item.sequence + (is_parity ? item.tag : 1)) return false;
  packet->missing_units &= is_parity ? 0 : ~item.units;
  if (packet->missing_units != 0) return false;
  unconfirmed_.erase(packet);
  state_.update_counters(get_class(), [](ClassCounters& totals) { ++totals.acknowledged_packets; });
  return true;
}

void FlowSender::finish_packet(Packet& packet, std::optional<DropReason> reason) {
  packet.missing_units = packet.unsent_units = 0;
  if (!reason) return count_arrival(packet);
  if (!std::exchange(packet.is_counted, true)) state_.count_drop(get_class(), *reason);
}

void FlowSender::count_arrival(Packet& packet) {
  if (std::exchange(packet.is_counted, true)) return;
  acknowledged_bytes_ += packet.get_payload().size();
  state_.update_counters(get_class(), [](ClassCounters& totals) { ++totals.acknowledged_packets; });
}

void FlowSender::pop_packet() {
  adjust_held_bytes(-static_cast<std::ptrdiff_t>(packets_.front().symbol.size()));
  packets_.pop_front();
}

TimePoint FlowSender::get_deadline(const Packet& packet) const {
  if (get_class() == TrafficClass::kBulk) return kNever;
  if (get_class() == TrafficClass::kDefault) return packet.ingress_time + kDefaultLifetime;
  if (packet.is_deferrable) return packet.ingress_time + state_.node.get_class(get_class()).max_deadline;
  const Duration deadline = state_.node.get_class(get_class()).deadline;
  return packet.ingress_time + allowance_ +
         (packet.is_extended ? get_paths().extended_deadline.value_or(deadline) : deadline);
}

bool FlowSender::is_overdue(const Packet& packet, std::size_t backlog_size) const {
  if (!packet.is_new || get_paths().usable.empty()) return false;
  Duration lifetime = get_deadline(packet) - packet.ingress_time;
  const PathOption quickest = std::ranges::min(get_paths().usable, {}, &PathOption::get_delay);
  // A long path leaves under half of the deadline. The estimate of its queue may be stale, and must not take all of it.
  if (get_class() == TrafficClass::kPosition && quickest.base_delay > lifetime / 2 &&
      quickest.path->model.may_be_thin(context_.offered_rate)) {
    lifetime = std::max(lifetime - quickest.get_delay(), (lifetime - quickest.base_delay) / 4);
  }
  if (get_now() - packet.ingress_time <= lifetime / 2) return false;
  double rate = 0;
  for (const PathOption& option : get_paths().usable) rate += context_.selector.get_rate(*option.path, get_class());
  return static_cast<double>(backlog_size + queued_bytes_) > rate * to_seconds(lifetime) / 4;
}

// A packet outlives its deadline while the fast paths may have failed unnoticed, because it is then extended.
TimePoint FlowSender::get_expiry_time(const Packet& packet) const {
  const TimePoint deadline = get_deadline(packet);
  if (!is_real_time(get_class()) || packet.is_extended || get_paths().fast_alive_time >= deadline - 20ms) {
    return deadline;
  }
  return std::max(deadline + get_paths().ack_delay, packet.ingress_time + get_paths().extended_deadline.value_or(0us));
}

void FlowSender::expire_packets() {
  const TimePoint now = get_now();
  if (is_real_time(get_class()) && get_paths().is_extended) {
    if (!packets_.empty()) state_.extension_times[to_index(get_class())] = now;
    for (extension_cursor_ = std::max(extension_cursor_, packets_.get_begin()); extension_cursor_ < packets_.get_end();
         ++extension_cursor_) {
      Packet& packet = packets_[extension_cursor_];
      if (packet.missing_units == 0 || !state_.node.may_extend_deadline(packet.ingress_time)) continue;
      packet.is_extended = true;
      handle_extension(extension_cursor_);
    }
  }
  for (; !unconfirmed_.empty() && unconfirmed_.front().timeout <= now; unconfirmed_.erase(unconfirmed_.begin())) {
    state_.count_drop(get_class(), DropReason::kExpired);
  }
  if (!unconfirmed_.empty()) state_.schedule_wakeup(unconfirmed_.front().timeout);
  for (; !packets_.empty(); pop_packet()) {
    Packet& packet = packets_.front();
    if (packet.missing_units == 0) continue;
    if (const TimePoint expiry_time = get_expiry_time(packet); expiry_time > now) {
      return state_.schedule_wakeup(expiry_time);
    }
    if (get_class() == TrafficClass::kCommand && description_.policy == Policy::kDuplicate && !packet.is_new &&
        unconfirmed_.size() < kMaxUnconfirmedCount && !std::exchange(packet.is_counted, true)) {
      unconfirmed_.push_back({packets_.get_begin(), packet.missing_units,
                              now + kConfirmationTimeout + state_.compute_inbound_delay_spread()});
      state_.schedule_wakeup(unconfirmed_.front().timeout);
    }
    finish_packet(packet, DropReason::kExpired);
  }
}

PathRequest FlowSender::make_request(std::size_t size, TimePoint deadline) const {
  return {
      .traffic_class = get_class(), .size = size, .deadline = deadline, .required_link = description_.required_link};
}

}  // namespace kestrel
