#include "engine/multicast/broadcaster.hpp"

namespace kestrel {
namespace {

// Rates are in bytes per second. All nodes together start at the lowest rate at which an OFDM radio broadcasts.
constexpr double kInitialMediumRate = 750'000;
// One Opus channel with all of its repeats.
constexpr double kChannelRate = 45'000;
constexpr double kInitialDirectedRate = 320'000;
// In bytes: the airtime of a unicast frame's turn.
constexpr std::size_t kTurnCost = 300;
// Below the rate for one frame to each member in this time, some members get no frames.
constexpr Duration kMaxDirectedInterval = 60ms;
constexpr std::size_t kMaxEntryCount = 512;  // For each class.
constexpr std::size_t kPositionFrameInterval = 2;
constexpr Duration kLimitHangover = 1s;
constexpr Duration kRecentLimit = 100ms;
constexpr double kMissTarget = 3e-4;  // The same as for unicast voice.
// Loss can rise without notice, but less so where the radio retries.
constexpr double kMinBroadcastLoss = 0.1;
constexpr double kMinDirectedLoss = 0.01;
constexpr int kMaxCopyCount = 6;
constexpr Duration kMaxSpread = 250ms;
// Copies that are closer than this are likely to share a fade.
constexpr Duration kMinCopySpacing = 10ms;
// Of the deadline, for the last copy of a packet that waited to share a frame.
constexpr Duration kBatchMargin = 20ms;
constexpr Duration kMaxProbeDeferral = 30ms;
constexpr Duration kMaxLinkBacklog = 20ms;
constexpr Duration kTalkHangover = 1s;
constexpr Duration kTalkBeaconInterval = 100ms;
// While packets flow, a member must notice within a few of them that it has stopped hearing this sender.
constexpr Duration kActiveHangover = 2500ms;
constexpr Duration kActiveBeaconInterval = kMaxMediumSilence / kMissedBeaconLimit;
// All idle nodes together send one beacon in this time.
constexpr Duration kMediumBeaconInterval = 100ms;
constexpr Duration kEarlyBeaconInterval = 200ms;
constexpr int kEarlyBeaconCount = 4;
// What QUIC assumes of every network.
constexpr std::size_t kMaxUncheckedSize = 1200;
constexpr Duration kMtuCheckInterval = 1s;
// Over the mean of proven_bytes_, this lets the repeats of positions grow by a factor of e in a second.
constexpr double kMaxRateGrowth = 1.5;

}  // namespace

Broadcaster::Broadcaster(NodeContext& node, const PeerList& peers, LoadDetector& load_detector, Link& link,
                         GroupKeySet& keys, bool is_directed)
    : node_(node),
      peers_(peers),
      link_(link),
      keys_(keys),
      is_directed_(is_directed),
      timer_(node.timers, [this] { send_due_frames(); }),
      prober_(node, peers, link),
      pacer_(node, peers, load_detector, link.get_id(), kInitialDirectedRate) {}

std::size_t Broadcaster::get_frame_capacity(std::optional<PeerId> member) const {
  const PeerPath* path = member ? peers_[to_index(*member)]->find_path(link_) : nullptr;
  const std::size_t mtu = path != nullptr ? std::min(link_.get_mtu(), path->model.mtu.get_mtu()) : link_.get_mtu();
  return mtu - link_.get_overhead(*link_.get_settings().broadcast_endpoint) - kGroupFrameOverhead;
}

bool Broadcaster::can_carry(const GroupPacket& packet) const {
  return link_.is_up() && get_entry_size(packet) <= get_frame_capacity();
}

bool Broadcaster::can_carry(const GroupPacket& packet, PeerId member) const {
  return get_entry_size(packet) <= get_frame_capacity(member);
}

// Nothing acknowledges a group frame, so the members' paths take turns to show that its size arrives.
void Broadcaster::check_path_mtu(std::span<const PeerId> members) {
  if (unchecked_size_ <= kMaxUncheckedSize || node_.now - mtu_check_time_ < kMtuCheckInterval ||
      node_.now - limit_time_ < kRecentLimit) {
    return;
  }
  Peer& member = *peers_[to_index(members[mtu_check_count_++ % members.size()])];
  const PeerPath* path = member.find_path(link_);
  if (path == nullptr || !path->is_alive()) return;
  mtu_check_time_ = node_.now;
  member.get_connection()->get_state().find_path(path->id)->model.mtu.request_check(std::exchange(unchecked_size_, 0),
                                                                                    node_.now);
  member.schedule_pass();
}

int Broadcaster::plan_copy_count() const {
  const double measured_loss = std::max(loss_.value_or(0), lost_per_received_ / (1 + lost_per_received_));
  const double loss = std::clamp(measured_loss, is_directed_ ? kMinDirectedLoss : kMinBroadcastLoss, 0.9);
  int count = std::min(static_cast<int>(std::ceil(std::log(kMissTarget) / std::log(loss))), kMaxCopyCount);
  if (pacer_.is_link_busy()) count /= 2;
  const AirtimeBudget& budget = link_.get_airtime_budget();
  if (budget.is_limited(node_.now)) count = std::min(count, budget.count_transmissions(measured_loss, node_.now));
  return std::max(2, count);
}

// The limit keeps one outage from dominating the average.
void Broadcaster::add_loss_sample(int lost_count) {
  update_average(lost_per_received_, std::min(lost_count, kMissedBeaconLimit), 1.0 / 256);
}

bool Broadcaster::is_sending_voice() const { return node_.now - voice_time_ < kTalkHangover; }

Duration Broadcaster::get_beacon_interval() const {
  if (is_sending_voice()) return kTalkBeaconInterval;
  if (node_.now - packet_time_ < kActiveHangover) return kActiveBeaconInterval;
  return std::clamp<Duration>(kMediumBeaconInterval * static_cast<std::int64_t>(node_count_), kActiveBeaconInterval,
                              kMaxBeaconInterval);
}

void Broadcaster::set_node_count(std::size_t node_count) {
  if (std::exchange(node_count_, node_count) == node_count) return;
  pacer_.set_initial_rate(
      std::max(kChannelRate, kInitialMediumRate / static_cast<double>(std::max<std::size_t>(1, node_count))));
  timer_.schedule(node_.now);
}

void Broadcaster::send_early_beacons() {
  early_beacon_count_ = kEarlyBeaconCount;
  timer_.schedule(node_.now);
}

void Broadcaster::update_rate() {
  // A feed of positions with all its repeats can be twice the link's rate, and would fill the queue before any sample.
  pacer_.set_max_rate(
      is_sending_voice()
          ? HUGE_VAL
          : std::max({2 * kChannelRate, kMaxRateGrowth * offered_bytes_.get_rate(node_.now),
                      node_.now < burst_end_ ? burst_rate_ : 0, kMaxRateGrowth * proven_bytes_.get_rate(node_.now)}));
  pacer_.update_rate();
}

void Broadcaster::send_due_probe(TrafficClass traffic_class) {
  if (const std::optional<PeerId> member = prober_.send_due_probe(traffic_class)) pacer_.add_probe(*member);
}

void Broadcaster::count_drops(const GroupPacket& packet, DropReason reason, std::size_t count) {
  node_.counters[to_index(packet.traffic_class)].dropped_packets[to_index(reason)] += count;
}

// The repeats of a packet that has been sent give way to a new one. An alert also has unicast copies.
bool Broadcaster::make_room(const GroupPacket& packet) {
  const auto has_class = [&](const Entry& entry) { return entry.packet.traffic_class == packet.traffic_class; };
  if (std::cmp_less(std::ranges::count_if(entries_, has_class), kMaxEntryCount)) return true;
  const auto sent =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return has_class(entry) && entry.sent_count > 0; });
  if (sent == entries_.end()) return false;
  entries_.erase(sent);
  return true;
}

void Broadcaster::offer_packet(const GroupPacket& packet, const IpAddress& group, std::span<const PeerId> members,
                               bool includes_all_members, TimePoint ingress_time) {
  if (!make_room(packet)) return count_drops(packet, DropReason::kPoliced);
  const auto find_path = [&](PeerId member) { return peers_[to_index(member)]->find_path(link_); };
  Duration round_trip{};
  if (const PeerPath* path = find_path(members[node_.jitter.draw_integer() % members.size()])) {
    if (!loss_) loss_ = path->model.loss.get_loss();
    update_average(*loss_, path->model.loss.get_loss(), 1.0 / 32);
    round_trip = path->model.get_feedback_delay();
  }
  prober_.set_members(members, packet.traffic_class);
  send_due_probe(packet.traffic_class);
  unchecked_size_ = std::max(unchecked_size_, link_.get_mtu() - get_frame_capacity() + get_entry_size(packet));
  check_path_mtu(members);
  std::size_t frame_capacity = get_frame_capacity();
  for (const PeerId member : members) frame_capacity = std::min(frame_capacity, get_frame_capacity(member));
  offered_bytes_.add_value(static_cast<double>(get_entry_size(packet)), node_.now);
  packet_time_ = node_.now;
  if (packet.traffic_class == TrafficClass::kVoice) {
    if (!is_sending_voice()) link_.get_airtime_budget().handle_stream_start(node_.jitter.draw_uniform(), node_.now);
    voice_time_ = node_.now;
  }
  std::vector<Endpoint> endpoints(is_directed_ ? members.size() : 1, *link_.get_settings().broadcast_endpoint);
  if (is_directed_) {
    std::ranges::transform(members, endpoints.begin(), [&](PeerId member) { return *find_path(member)->endpoint; });
  }
  // A repeated packet has spent part of its deadline on the first hop.
  Duration spread =
      std::min(kMaxSpread, node_.get_class(packet.traffic_class).deadline * 7 / 10) / (packet.origin ? 3 : 1);
  // A member counts the whole round trip against the deadline.
  const Duration window = node_.get_class(packet.traffic_class).deadline - round_trip - kBatchMargin;
  const bool is_batched = is_directed_ || (link_.get_airtime_budget().is_limited(node_.now) && window > spread / 2);
  if (is_batched && !is_directed_) spread = std::min(spread, window);
  const int copy_count = plan_copy_count();
  for (Entry& entry : entries_) {
    entry.is_superseded |= packet.supersession_key != 0 && entry.packet.supersession_key == packet.supersession_key &&
                           entry.packet.stream_id == packet.stream_id;
  }
  entries_.push_back({.packet = packet,
                      .bytes = {packet.bytes.begin(), packet.bytes.end()},
                      .group = group,
                      .endpoints = std::move(endpoints),
                      .includes_all_members = includes_all_members,
                      .frame_capacity = frame_capacity,
                      .ingress_time = ingress_time,
                      .repeat_interval = std::max(kMinCopySpacing, spread / (is_batched ? copy_count : copy_count - 1)),
                      .is_batched = is_batched,
                      .copy_count = copy_count});
  entries_.back().packet.bytes = entries_.back().bytes;
  std::size_t unsent_bytes = 0;
  for (const Entry& entry : entries_) unsent_bytes += entry.sent_count == 0 ? get_entry_size(entry.packet) : 0;
  if (const double rate = static_cast<double>(unsent_bytes) * copy_count / to_seconds(kMaxSpread);
      rate >= burst_rate_ || node_.now >= burst_end_) {
    burst_rate_ = rate;
    burst_end_ = node_.now + 2 * kMaxSpread;
  }
  timer_.schedule(node_.now);
}

void Broadcaster::send_frame(std::span<Entry* const> entries) {
  GroupFrame frame{.key_set_id = keys_.get_id(), .link = link_.get_id(), .beacon_interval = get_beacon_interval()};
  if (entries.empty() || entries.front()->includes_all_members) {
    beacon_time_ = node_.now;
    ++beacon_sequence_;
    announced_interval_ = frame.beacon_interval;
    early_beacon_count_ = std::max(0, early_beacon_count_ - 1);
  }
  frame_time_ = node_.now;
  ++frame_count_;
  std::span<const Endpoint> endpoints(&*link_.get_settings().broadcast_endpoint, 1);
  if (!entries.empty()) endpoints = entries.front()->endpoints;
  const std::size_t overhead = link_.get_overhead(endpoints.front());
  const double endpoint_rate =
      offered_bytes_.get_rate(node_.now) + (kTurnCost + kGroupFrameOverhead) / to_seconds(kMaxDirectedInterval);
  endpoints = endpoints.first(
      std::clamp<std::size_t>(static_cast<std::size_t>(pacer_.get_rate() / endpoint_rate), 1, endpoints.size()));

  TrafficClass traffic_class = TrafficClass::kPosition;
  for (const Entry* entry : entries) traffic_class = std::min(traffic_class, entry->packet.traffic_class);
  const bool can_send = link_.is_up() && link_.get_ready_time(traffic_class) <= node_.now + kMaxLinkBacklog;
  const auto count_bytes = [&](ByteUse use, std::size_t size) {
    link_.statistics.sent_bytes[to_index(use)] += size * endpoints.size();
  };
  std::size_t packet_bytes = 0;
  FrameKind kind = entries.empty() ? FrameKind::kBeacon : FrameKind::kCopy;
  for (Entry* entry : entries) {
    entry->send_time = node_.now;
    if (!can_send) continue;
    frame.entries.push_back({entry->packet, entry->ingress_time});
    const bool is_first = entry->sent_count++ == 0;
    if (is_first) kind = FrameKind::kOriginal;
    if (is_first) count_drops(entry->packet, DropReason::kShed, entry->endpoints.size() - endpoints.size());
    count_bytes(is_first ? ByteUse::kSource : ByteUse::kRedundancy, entry->bytes.size());
    packet_bytes += entry->bytes.size();
  }
  if (!can_send) {
    limit_time_ = node_.now;
    return;
  }
  frame.counter = ++keys_.counter;
  frame.beacon_sequence = beacon_sequence_;
  frame.is_limited = node_.now - limit_time_ < kLimitHangover || link_.get_airtime_budget().has_shared_queue(node_.now);
  frame.is_directed = is_directed_;
  GroupKey& key = keys_.find_key(entries.empty() ? std::nullopt : std::optional(entries.front()->group));
  const Bytes bytes = seal_group_frame(frame, node_.now, key);
  count_bytes(entries.empty() ? ByteUse::kReport : ByteUse::kHeader, bytes.size() + overhead - packet_bytes);
  for (const Endpoint& endpoint : endpoints) link_.send_frame(kind, endpoint, bytes, {traffic_class});
  if (entries.empty()) return;
  const std::size_t cost = (bytes.size() + overhead + (is_directed_ ? kTurnCost : 0)) * endpoints.size();
  pacer_.add_bytes(cost);
  proven_bytes_.add_value(static_cast<double>(cost), node_.now);
  unchecked_size_ = std::max(unchecked_size_, bytes.size() + overhead);
  prober_.add_sent_bytes(cost);
  // A probe behind a frame also measures that frame, so it is sent here only while a burst drains.
  if (node_.now - packet_time_ > kMaxProbeDeferral) send_due_probe(traffic_class);
}

TimePoint Broadcaster::get_budget_time(const Entry& entry) const {
  const FrameKind kind = entry.sent_count == 0 ? FrameKind::kOriginal : FrameKind::kCopy;
  return link_.get_airtime_budget().get_ready_time({kind, entry.packet.traffic_class}, node_.now);
}

// A directed frame takes a turn for each member, so a new packet waits for the next repeat of the others.
TimePoint Broadcaster::get_due_time(const Entry& entry) const {
  const bool is_batched = entry.is_batched && entry.send_time == kDistantPast && frame_time_ <= entry.ingress_time;
  return std::max((is_batched ? frame_time_ : entry.send_time) + entry.repeat_interval, get_budget_time(entry));
}

// Over the rate, frames become rarer and fuller. That costs repeats first, and packets last.
std::vector<Broadcaster::Entry*> Broadcaster::select_entries() {
  std::vector<Entry*> entries;
  for (Entry& entry : entries_) {
    if (entry.sent_count > 0 && get_budget_time(entry) > node_.now) continue;
    if (node_.now - entry.send_time >= kMinCopySpacing) entries.push_back(&entry);
  }
  // Voice would otherwise take every frame of a limited rate.
  const TrafficClass first_class =
      frame_count_ % kPositionFrameInterval == 0 ? TrafficClass::kPosition : TrafficClass::kVoice;
  std::ranges::stable_sort(entries, {}, [&](const Entry* entry) {
    return std::tuple(!is_urgent_stream(entry->packet.stream_id) || entry->sent_count > 0,
                      entry->packet.traffic_class != first_class, entry->sent_count);
  });
  const auto due = std::ranges::find_if(entries, [&](const Entry* entry) { return get_due_time(*entry) <= node_.now; });
  if (due == entries.end()) return {};
  std::size_t size = 0;
  std::erase_if(entries, [&, first = *due](const Entry* entry) {
    if (entry->group != first->group || entry->endpoints != first->endpoints) return true;
    // An entry for which the capacity is larger may exclude members that this frame must reach.
    if (get_entry_size(entry->packet) > first->frame_capacity) return true;
    size += get_entry_size(entry->packet);
    return size > first->frame_capacity;
  });
  // A member starts a new stream at the first packet that it reads.
  std::ranges::stable_sort(entries, {}, [](const Entry* entry) { return entry->packet.sequence; });
  return entries;
}

// The rest of the deadline is for the link, whose queue is at its target when first copies wait.
void Broadcaster::remove_finished_entries() {
  std::erase_if(entries_, [&](const Entry& entry) {
    if (entry.is_superseded && limit_time_ >= entry.ingress_time) {
      if (entry.sent_count == 0) count_drops(entry.packet, DropReason::kSuperseded);
      return true;
    }
    const Duration lifetime =
        node_.get_class(entry.packet.traffic_class).deadline * (entry.sent_count == 0 ? 6 : 9) / 10;
    const bool is_finished =
        entry.sent_count == entry.copy_count || !can_carry(entry.packet) || node_.now - entry.ingress_time > lifetime;
    if (is_finished && entry.sent_count == 0) count_drops(entry.packet, DropReason::kExpired);
    return is_finished;
  });
}

void Broadcaster::send_due_frames() {
  const TimePoint now = node_.now;
  remove_finished_entries();
  if (link_.probe.get_ready_time() > now) return timer_.schedule(link_.probe.get_ready_time());
  if (!entries_.empty()) update_rate();
  while (pacer_.get_ready_time() <= now) {
    const std::vector<Entry*> entries = select_entries();
    if (entries.empty()) break;
    send_frame(entries);
    remove_finished_entries();
  }
  for (const Entry& entry : entries_) {
    if (get_due_time(entry) < pacer_.get_ready_time()) limit_time_ = now;
    timer_.schedule(std::max(get_due_time(entry), std::min(pacer_.get_ready_time(), now + GroupPacer::kPollInterval)));
  }
  if (limit_time_ == now) pacer_.mark_limited();
  if (node_count_ == 0) return;
  const auto get_beacon_time = [&] {
    return beacon_time_ + std::min({announced_interval_, get_beacon_interval(),
                                    early_beacon_count_ > 0 ? kEarlyBeaconInterval : kMaxBeaconInterval});
  };
  if (get_beacon_time() <= now) send_frame({});
  timer_.schedule(get_beacon_time());
}

}  // namespace kestrel
