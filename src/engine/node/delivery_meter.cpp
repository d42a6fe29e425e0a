#include "engine/node/delivery_meter.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxStreamCount = 16;
constexpr double kBytesPerKbit = 125;
// A stream of unknown format that shows no frame boundary for this long has no frames to count.
constexpr Duration kMaxBoundaryInterval = 1s;
// One long outage must not count against the stream for long after its end.
constexpr Duration kMaxCountedInterval = 1s;
constexpr Duration kReviewInterval = 100ms;
constexpr Duration kCommandLinkLifetime = 10s;
// Two links of similar delay take turns at being first.
constexpr double kCommandLinkHysteresis = 2;

}  // namespace

void DeliveryMeter::add_delay(TrafficClass traffic_class, Duration delay) {
  DelayTotals& totals = delays_[to_index(traffic_class)];
  ++totals.packet_count;
  totals.delay_sum += std::max(0us, delay);
}

void DeliveryMeter::add_command(LinkId link, TimePoint now) {
  if (now - std::exchange(command_time_, now) >= kCommandLinkLifetime) command_counts_.clear();
  auto entry = std::ranges::find(command_counts_, link, &std::pair<LinkId, DecayingSum>::first);
  if (entry == command_counts_.end()) entry = command_counts_.emplace(entry, link, DecayingSum(kTimeConstant / 2));
  entry->second.add_value(1, now);
  if (entry != command_counts_.begin() &&
      entry->second.get_sum(now) > kCommandLinkHysteresis * command_counts_.front().second.get_sum(now)) {
    std::swap(*entry, command_counts_.front());
  }
}

std::optional<LinkId> DeliveryMeter::find_command_link(TimePoint now) const {
  return now - command_time_ < kCommandLinkLifetime ? std::optional(command_counts_.front().first) : std::nullopt;
}

void DeliveryMeter::add_video_packet(const PacketInfo& packet, TimePoint now) {
  const std::optional<Endpoint> destination = packet.is_later_fragment()
                                                  ? fragment_destination_
                                                  : Endpoint{packet.key.destination, packet.key.destination_port};
  if (packet.is_first_fragment) fragment_destination_ = destination;
  if (destination) find_or_add_stream(packet.key.source, *destination, now).add_packet(packet, now);
  if (streams_.size() > 1 && now >= review_time_) erase_replaced_streams(now);
}

void DeliveryMeter::erase_replaced_streams(TimePoint now) {
  review_time_ = now + kReviewInterval;
  std::vector<StreamSpan*> spans;
  for (Stream& stream : streams_) {
    stream.span.is_silent = now - stream.span.end_time > kMaxBoundaryInterval;
    if (stream.is_video) spans.push_back(&stream.span);
  }
  mark_replaced_streams(spans);
  std::erase_if(streams_, [](const Stream& stream) { return stream.span.is_replaced; });
}

DeliveryMeter::Stream& DeliveryMeter::find_or_add_stream(const IpAddress& source, const Endpoint& destination,
                                                         TimePoint now) {
  const auto stream = std::ranges::find(streams_, destination, &Stream::destination);
  if (stream != streams_.end()) return *stream;
  if (streams_.size() == kMaxStreamCount) {
    streams_.erase(std::ranges::min_element(
        streams_, {}, [](const Stream& other) { return std::pair(other.is_video, other.span.end_time); }));
  }
  return streams_.emplace_back(Stream{.destination = destination, .span = {source, now, now}, .frame_time = now});
}

void DeliveryMeter::Stream::add_packet(const PacketInfo& packet, TimePoint now) {
  const MediaInfo info = parser.parse_packet(packet);
  span.end_time = now;
  bytes.add_value(static_cast<double>(packet.payload.size()), now);
  is_video =
      is_video || info.format != MediaFormat::kOpaque || bytes.get_rate(now) >= kMinStreamRateKbit * kBytesPerKbit;
  if (info.starts_frame || info.ends_frame) boundary_time = now;
  const bool lacks_fragment = std::exchange(expects_fragment, packet.has_more_fragments) != packet.is_later_fragment();
  if (lacks_fragment || (info.follows_gap && !packet.is_later_fragment())) {
    has_gap = true;
    is_frame_intact = false;
  }
  // Not every format marks the end of a frame.
  if (info.starts_frame) {
    if (is_frame_intact) count_frame(now);
    is_frame_intact = !(info.follows_gap && info.is_inside_frame);
  }
  if (info.ends_frame && std::exchange(is_frame_intact, false)) count_frame(now);
  if (info.format == MediaFormat::kOpaque && !info.has_auxiliary_data && now - boundary_time > kMaxBoundaryInterval) {
    frame_time = now;
  }
}

void DeliveryMeter::Stream::count_frame(TimePoint now) {
  const double seconds = to_seconds(std::min(now - std::exchange(frame_time, now), kMaxCountedInterval));
  frames.add_value(1, now);
  total_seconds.add_value(seconds, now);
  if (std::exchange(has_gap, false)) frozen_seconds.add_value(seconds, now);
}

void DeliveryMeter::fill_status(PeerStatus& status, TimePoint now) const {
  status.received_delays = delays_;
  for (const Stream& stream : streams_) {
    if (!stream.is_video || now - stream.span.end_time >= kStreamLifetime) continue;
    const double total_seconds = stream.total_seconds.get_sum(stream.frame_time);
    const bool has_frames = stream.span.end_time - stream.boundary_time <= kMaxBoundaryInterval;
    // The sums of a new stream have not had the time to fill.
    const double weight =
        1 - std::exp(-to_seconds(std::max(now - stream.span.start_time, kReviewInterval)) / to_seconds(kTimeConstant));
    status.incoming_streams.push_back(
        {.destination = format_endpoint(stream.destination),
         .rate_kbit = stream.bytes.get_rate(now) / weight / kBytesPerKbit,
         .frame_rate = has_frames ? std::optional(stream.frames.get_rate(now) / weight) : std::nullopt,
         .frozen_ratio =
             has_frames && total_seconds > 0 ? stream.frozen_seconds.get_sum(stream.frame_time) / total_seconds : 0,
         .frame_age = now - stream.frame_time,
         .packet_age = now - stream.span.end_time});
  }
}

}  // namespace kestrel
