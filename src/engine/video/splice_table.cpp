#include "engine/video/splice_table.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// A stream without a packet for this long has stopped.
constexpr Duration kMaxPacketInterval = 700ms;
// Covers the reboot of a camera. Later, the encoder's own numbers keep its RTCP reports valid for a new player.
constexpr Duration kIdleStreamLifetime = 10min;
constexpr std::size_t kMaxStreamCount = 256;

}  // namespace

void VideoTrack::observe_packet(const MediaInfo& media, TimePoint now) {
  if (!is_arriving(now)) start_time = now;
  packet_time = now;
  if (!media.is_rtp_video()) return;
  format = media.format;
  format_time = now;
  has_new_parameter_set |= media.has_parameter_set;
  if (!media.has_slice()) return;
  // A stream that is first seen within a keyframe has had its parameter sets.
  if (media.is_keyframe && !media.is_inside_frame) lacks_parameter_sets = !has_new_parameter_set;
  has_new_parameter_set &= media.is_keyframe;
}

bool VideoTrack::is_arriving(TimePoint now) const { return now - packet_time < kMaxPacketInterval; }

bool VideoTrack::lacks_format() const { return packet_time - std::max(format_time, start_time) > kMaxPacketInterval; }

std::shared_ptr<SplicedStream> SpliceTable::find_stream(FlowKey key, TimePoint now) const {
  key.source_port = 0;
  const auto entry = streams_.find(key);
  return entry != streams_.end() && now - entry->second->packet_time < kIdleStreamLifetime ? entry->second : nullptr;
}

std::shared_ptr<SplicedStream> SpliceTable::add_stream(const SplicedStream& stream) {
  if (streams_.size() == kMaxStreamCount) {
    streams_.erase(std::ranges::min_element(streams_, {}, [](const auto& entry) { return entry.second->packet_time; }));
  }
  FlowKey key = stream.key;
  key.source_port = 0;
  return streams_[key] = std::make_shared<SplicedStream>(stream);
}

}  // namespace kestrel
