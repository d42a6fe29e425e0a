#include "bulk/channel_buffers.hpp"

#include <utility>

namespace kestrel {
namespace {

// Input waits this long, so that one commit covers many frames. No reader waits for an acknowledgement or for the
// middle of a message, so those wait longer.
constexpr Duration kCommitDelay = 20ms;
constexpr Duration kAckCommitDelay = 200ms;
constexpr Duration kFragmentCommitDelay = 1s;
constexpr std::size_t kMaxDelayedFragmentBytes = std::size_t{256} << 10;
constexpr std::size_t kInputBacklogBytes = std::size_t{1} << 20;
constexpr Duration kCongestionDelay = 500ms;

// A peer that respects its credit stays below the first limit. Past the second, every peer with more than a little
// input loses it, which costs a retransmission.
constexpr std::size_t kMaxInputBytes = kMaxCreditWindowBytes + kMaxCreditWindowBytes / 4;
constexpr std::size_t kMaxTotalInputBytes = 2 * kMaxCreditWindowBytes;
constexpr std::size_t kInputBlockBytes = 8192;

constexpr double kMinOutputBytes = 2 * kMinFragmentBytes;
constexpr double kMaxOutputBytes = 2 << 20;

constexpr Duration kRatePeriod = 15s;
// Fewer samples are dominated by the start of a transfer, so their highest counts instead of their mean.
constexpr int kMinMeanSampleCount = 10;
// The channel is contended while more than this fraction of its recent bytes is.
constexpr double kMaxLoneContendedFraction = 0.3;
constexpr int kMinConfirmedSampleCount = 3;
// A sender that has taken a whole medium cannot see those that it starves, so a run of contended samples is remembered.
constexpr int kMinContendedRunLength = 6;
constexpr Duration kContentionMemory = 10min;

Duration get_commit_delay(const BulkFrame& frame) {
  const auto* data = std::get_if<DataFrame>(&frame);
  if ((data != nullptr && !data->is_last) || std::holds_alternative<SelectFrame>(frame)) return kFragmentCommitDelay;
  const bool is_acknowledgement =
      std::holds_alternative<AckFrame>(frame) || std::holds_alternative<DeletedFrame>(frame);
  return is_acknowledgement ? kAckCommitDelay : kCommitDelay;
}

}  // namespace

void InputBlock::append_frame(ByteView frame, TimePoint peer_time) {
  std::array<std::uint8_t, sizeof(std::uint64_t)> time{};
  ByteWriter(time).write_integer(peer_time.time_since_epoch().count(), time.size());
  if (bytes_.empty()) bytes_.reserve(time.size() + frame.size());
  bytes_.insert(bytes_.end(), time.begin(), time.end());
  bytes_.insert(bytes_.end(), frame.begin(), frame.end());
}

std::optional<std::pair<ByteView, TimePoint>> InputBlock::read_frame() {
  if (read_offset_ == bytes_.size()) return std::nullopt;
  ByteReader reader(ByteView(bytes_).subspan(read_offset_));
  const TimePoint peer_time{Duration{static_cast<Duration::rep>(reader.read_integer(sizeof(std::uint64_t)))}};
  const ByteView rest = reader.read_remaining_bytes();
  const ByteView frame = rest.first(get_bulk_frame_size(rest));
  read_offset_ += sizeof(std::uint64_t) + frame.size();
  return std::pair(frame, peer_time);
}

void ChannelBuffers::FrameQueue::append_frames(Bytes frames) {
  byte_count += frames.size();
  if (!frames.empty()) blocks.push_back(std::move(frames));
}

void ChannelBuffers::FrameQueue::read_frame(ByteWriter& writer) {
  const ByteView block = blocks.front();
  if (!is_inside_frame()) frame_end = std::min(block.size(), offset + get_bulk_frame_size(block.subspan(offset)));
  const std::size_t size = std::min(frame_end - offset, writer.get_remaining_size());
  writer.write_bytes(block.subspan(offset, size));
  offset += size;
  byte_count -= size;
  if (offset < block.size()) return;
  blocks.pop_front();
  offset = frame_end = 0;
}

void ChannelBuffers::FrameQueue::discard_unread_frames() {
  if (!is_inside_frame()) {
    *this = {};
    return;
  }
  blocks.resize(1);
  blocks.front().resize(frame_end);
  byte_count = frame_end - offset;
}

class ChannelBuffers::EngineLock {
 public:
  explicit EngineLock(ChannelBuffers& buffers)
      : buffers_(buffers), lock_(buffers.mutex_), initial_timeout_(buffers.next_timeout_) {}

  ~EngineLock() {
    const bool is_earlier = buffers_.next_timeout_ < initial_timeout_;
    lock_.unlock();
    if (is_earlier) buffers_.notify_timeout_changed_();
  }

 private:
  ChannelBuffers& buffers_;
  std::unique_lock<PriorityMutex> lock_;
  TimePoint initial_timeout_;
};

void ChannelBuffers::handle_channel_open(PeerId peer, TimePoint now) {
  const EngineLock lock(*this);
  Channel& channel = channels_[peer];
  total_input_bytes_ -= channel.input_bytes;
  channel = Channel{.is_pending = channel.is_pending, .is_reachable = true};
  start_session(peer, channel, 1, now);
}

std::size_t ChannelBuffers::read_channel_bytes(PeerId peer, MutableByteView output, TimePoint now) {
  const EngineLock lock(*this);
  const auto entry = channels_.find(peer);
  if (entry == channels_.end()) return 0;
  Channel& channel = entry->second;
  ByteWriter writer(output);
  while (writer.get_remaining_size() > 0) {
    const bool reads_reports = !channel.output.is_inside_frame() && !channel.reports.blocks.empty();
    FrameQueue& queue = reads_reports ? channel.reports : channel.output;
    if (queue.blocks.empty()) break;
    queue.read_frame(writer);
  }
  channel.recent_read_bytes.add_value(static_cast<double>(writer.get_size()), now);
  channel.carried_bytes.add_value(static_cast<double>(writer.get_size()), now);
  if (channel.get_output_bytes() < channel.refill_bytes) {
    channel.refill_bytes = 0;
    mark_pending(peer, channel, now);
  }
  return writer.get_size();
}

void ChannelBuffers::write_channel_bytes(PeerId peer, ByteView bytes, TimePoint peer_time, TimePoint now) {
  const EngineLock lock(*this);
  const auto entry = channels_.find(peer);
  if (entry == channels_.end()) return;
  Bytes& frame = entry->second.incomplete_frame;
  for (ByteReader reader(bytes); reader.get_remaining_size() > 0;) {
    const ByteView part =
        reader.read_bytes(std::min(get_bulk_frame_size(frame) - frame.size(), reader.get_remaining_size()));
    frame.insert(frame.end(), part.begin(), part.end());
    if (frame.size() < get_bulk_frame_size(frame)) continue;
    handle_frame(peer, entry->second, frame, peer_time, now);
    frame.clear();
  }
}

void ChannelBuffers::handle_channel_state(PeerId peer, const ChannelState& state, TimePoint now) {
  const EngineLock lock(*this);
  const auto entry = channels_.find(peer);
  if (entry == channels_.end()) return;
  Channel& channel = entry->second;
  channel.is_reachable = state.is_reachable;
  const Duration period_age = now - channel.rate_period_start;
  const bool is_rate_valid =
      state.is_reachable && state.remaining_capacity.value_or(HUGE_VAL) >= channel.get_recent_rate();
  if (!is_rate_valid || period_age >= kRatePeriod) {
    channel.previous_rates = is_rate_valid && period_age < 2 * kRatePeriod ? channel.current_rates : RateSamples{};
    channel.current_rates = {};
    channel.rate_period_start = now;
  }
  if (!state.is_reachable || state.backlogged_rate <= 0) return;
  // A greeting that waits for a new path makes the channel look backlogged, and says nothing about its rate.
  if (state.backlogged_rate < kMinFragmentBytes && channel.get_output_bytes() < kMinFragmentBytes) return;
  channel.rate_sample_time = now;
  RateSamples& rates = channel.current_rates;
  rates = {std::max(rates.max_rate, state.backlogged_rate), rates.rate_sum + state.backlogged_rate,
           rates.contended_rate_sum + (state.is_contended ? state.backlogged_rate : 0), rates.count + 1};
  channel.contended_run_length =
      state.is_contended ? std::min(channel.contended_run_length + 1, kMinContendedRunLength) : 0;
  if (channel.contended_run_length == kMinContendedRunLength) channel.contention_end_time = now + kContentionMemory;
}

bool ChannelBuffers::has_waiting_data(PeerId peer, TimePoint time) {
  const std::lock_guard lock(mutex_);
  const auto entry = channels_.find(peer);
  return entry != channels_.end() && entry->second.stream_start_time > time;
}

double ChannelBuffers::Channel::get_recent_rate() const {
  const int count = current_rates.count + previous_rates.count;
  if (count < kMinMeanSampleCount) return std::max(current_rates.max_rate, previous_rates.max_rate);
  return (current_rates.rate_sum + previous_rates.rate_sum) / count;
}

bool ChannelBuffers::Channel::has_contended_rates() const {
  return current_rates.contended_rate_sum + previous_rates.contended_rate_sum >
         kMaxLoneContendedFraction * (current_rates.rate_sum + previous_rates.rate_sum);
}

double ChannelBuffers::get_urgent_rate(PeerId peer) const {
  const std::lock_guard lock(mutex_);
  const auto entry = channels_.find(peer);
  if (entry == channels_.end()) return 0;
  return entry->second.get_recent_rate() < entry->second.required_rate ? entry->second.required_rate : 0;
}

void ChannelBuffers::set_required_rate(PeerId peer, double rate) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = channels_.find(peer); entry != channels_.end()) entry->second.required_rate = rate;
}

TimePoint ChannelBuffers::get_next_timeout() const {
  const std::lock_guard lock(mutex_);
  return next_timeout_;
}

std::vector<PeerId> ChannelBuffers::take_pending_peers() {
  const std::lock_guard lock(mutex_);
  for (const PeerId peer : pending_peers_) channels_.at(peer).is_pending = false;
  next_timeout_ = kNever;
  return std::exchange(pending_peers_, {});
}

ChannelSnapshot ChannelBuffers::get_snapshot(PeerId peer, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  const auto entry = channels_.find(peer);
  if (entry == channels_.end()) return {};
  const Channel& channel = entry->second;
  const bool is_rate_recent = now - channel.rate_period_start < 2 * kRatePeriod;
  const double recent_bytes = channel.recent_read_bytes.get_sum(now);
  // A low rate lets so little be admitted that no backlog lasts until the next sample.
  const bool is_outdated = channel.get_recent_rate() > 0 && now - channel.rate_sample_time > kMeasurementTimeout / 2;
  const double min_rate = is_outdated ? channel.carried_bytes.get_rate(now) : 0;
  return {.session = channel.session,
          .is_reachable = channel.is_reachable,
          .recent_rate = is_rate_recent ? std::max(channel.get_recent_rate(), min_rate) : 0,
          .is_contended = now < channel.contention_end_time || channel.has_contended_rates(),
          .is_contention_unconfirmed =
              now >= channel.contention_end_time && channel.has_contended_rates() &&
              (channel.current_rates.count + channel.previous_rates.count < kMinConfirmedSampleCount),
          .output_bytes = channel.get_output_bytes(),
          .report_bytes = channel.reports.byte_count,
          .target_output_bytes = static_cast<std::size_t>(std::clamp(recent_bytes, kMinOutputBytes, kMaxOutputBytes)),
          .carried_bytes = channel.carried_bytes.get_sum(now),
          .is_input_congested = now - channel.backlog_start_time > kCongestionDelay,
          .has_received_hello = channel.peer_generation != 0,
          .peer_clock = channel.peer_clock};
}

std::vector<InputBlock> ChannelBuffers::take_input(PeerId peer, std::uint64_t session, std::size_t max_bytes,
                                                   TimePoint now) {
  const std::lock_guard lock(mutex_);
  Channel* channel = find_session(peer, session);
  if (channel == nullptr) return {};
  std::vector<InputBlock> blocks;
  std::size_t size = 0;
  for (; size < max_bytes && !channel->input.empty(); channel->input.pop_front()) {
    size += blocks.emplace_back(std::move(channel->input.front())).get_size();
  }
  channel->input_bytes -= size;
  total_input_bytes_ -= size;
  if (channel->input_bytes < kInputBacklogBytes) channel->backlog_start_time = kNever;
  if (!channel->input.empty()) mark_pending(peer, *channel, now);
  return blocks;
}

bool ChannelBuffers::append_output(PeerId peer, std::uint64_t session, Bytes frames, bool has_more, TimePoint now,
                                   Bytes reports) {
  const std::size_t refill_bytes = has_more ? get_snapshot(peer, now).target_output_bytes / 2 : 0;
  const std::lock_guard lock(mutex_);
  Channel* channel = find_session(peer, session);
  if (channel == nullptr) return false;
  const bool was_empty = channel->get_output_bytes() == 0;
  if (!std::exchange(channel->has_sent_hello, true)) {
    Bytes hello;
    append_bulk_frame(hello, HelloFrame{channel->generation});
    channel->reports.append_frames(std::move(hello));
  }
  channel->reports.append_frames(std::move(reports));
  channel->output.append_frames(std::move(frames));
  channel->refill_bytes = refill_bytes;
  if (channel->get_output_bytes() < refill_bytes) mark_pending(peer, *channel, now);
  return was_empty && channel->get_output_bytes() > 0;
}

void ChannelBuffers::record_stream_start(PeerId peer, std::uint64_t session, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (Channel* channel = find_session(peer, session)) channel->stream_start_time = now;
}

void ChannelBuffers::reset_session(PeerId peer, std::uint64_t session, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (Channel* channel = find_session(peer, session)) start_session(peer, *channel, channel->generation + 1, now);
}

void ChannelBuffers::remove_channel(PeerId peer) {
  const std::lock_guard lock(mutex_);
  if (const auto node = channels_.extract(peer)) total_input_bytes_ -= node.mapped().input_bytes;
  std::erase(pending_peers_, peer);
}

ChannelBuffers::Channel* ChannelBuffers::find_session(PeerId peer, std::uint64_t session) {
  const auto entry = channels_.find(peer);
  return entry != channels_.end() && entry->second.session == session ? &entry->second : nullptr;
}

void ChannelBuffers::start_session(PeerId peer, Channel& channel, std::uint64_t generation, TimePoint now) {
  channel.session = ++session_count_;
  channel.generation = generation;
  channel.has_sent_hello = false;
  channel.input.clear();
  total_input_bytes_ -= std::exchange(channel.input_bytes, 0);
  channel.backlog_start_time = kNever;
  channel.output.discard_unread_frames();
  channel.reports.discard_unread_frames();
  mark_pending(peer, channel, now);
}

void ChannelBuffers::handle_frame(PeerId peer, Channel& channel, ByteView frame, TimePoint peer_time, TimePoint now) {
  const std::optional<BulkFrame> decoded = decode_bulk_frame(frame);
  if (const auto* start = decoded ? std::get_if<StartFrame>(&*decoded) : nullptr) {
    channel.peer_clock = {.boot_hash = start->boot_hash};
  } else if (const auto* clock = decoded ? std::get_if<ClockFrame>(&*decoded) : nullptr) {
    channel.peer_clock.boot_wall_time = std::chrono::seconds(clock->boot_wall_time_s);
  }
  channel.peer_clock.peer_time = peer_time;
  channel.peer_clock.local_time = now;
  if (const auto* hello = decoded ? std::get_if<HelloFrame>(&*decoded) : nullptr) {
    channel.peer_generation = hello->generation;
    if (hello->generation > channel.generation) start_session(peer, channel, hello->generation, now);
    return;
  }
  if (channel.peer_generation != channel.generation) return;
  if (channel.input_bytes > (total_input_bytes_ > kMaxTotalInputBytes ? kMaxDelayedFragmentBytes : kMaxInputBytes)) {
    start_session(peer, channel, channel.generation + 1, now);
    return;
  }

  if (channel.input.empty() || channel.input.back().get_size() + frame.size() > kInputBlockBytes) {
    channel.input.emplace_back();
  }
  InputBlock& block = channel.input.back();
  const std::size_t previous_size = block.get_size();
  block.append_frame(frame, peer_time);
  channel.input_bytes += block.get_size() - previous_size;
  total_input_bytes_ += block.get_size() - previous_size;

  Duration delay =
      decoded && channel.input_bytes < kMaxDelayedFragmentBytes ? get_commit_delay(*decoded) : kCommitDelay;
  if (channel.input_bytes >= kInputBacklogBytes) {
    channel.backlog_start_time = std::min(channel.backlog_start_time, now);
    delay = {};
  }
  mark_pending(peer, channel, now + delay);
}

void ChannelBuffers::mark_pending(PeerId peer, Channel& channel, TimePoint due_time) {
  if (!std::exchange(channel.is_pending, true)) pending_peers_.push_back(peer);
  next_timeout_ = std::min(next_timeout_, due_time);
}

}  // namespace kestrel
