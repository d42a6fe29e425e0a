#include "engine/connection/metering_reporter.hpp"

namespace kestrel {

void MeteringReporter::extend_frame(PeerPath& path) {
  const TimePoint now = state_.get_now();
  mark_path(path);  // It may be newer than the report.
  Masks masks;
  for (std::size_t id = 0; id < kPathIdCount; ++id) {
    const InboundPath* inbound = state_.inbound_paths[id].get();
    // The messages of a route carry its own properties.
    if (inbound == nullptr || inbound->reverse == nullptr || inbound->reverse->link.is_relayed()) continue;
    const LinkSettings& link = inbound->reverse->link.get_settings();
    masks.metered |= (link.is_metered ? 1U : 0U) << id;
    masks.spent |= (link.is_spent ? 1U : 0U) << id;
  }
  if (std::exchange(masks_, masks) != masks) {
    is_acknowledged_ = false;
    report_start_times_.fill(now);
  }
  is_acknowledged_ = is_acknowledged_ || std::ranges::any_of(state_.paths, [&](const auto& other) {
                       return other->model.get_acknowledged_send_time() > report_start_times_[other->id];
                     });
  if (is_acknowledged_) return;
  std::array<std::uint8_t, 2 * get_varint_size(UINT16_MAX)> report{};
  ByteWriter writer(report);
  writer.write_varint(masks.metered);
  writer.write_varint(masks.spent);
  const ExtensionRecord record{ExtensionType::kMetering, writer.get_written_bytes()};
  if (writer_.get_free_space(path) < get_record_size(record)) {
    report_start_times_[path.id] = now;
    return;
  }
  writer_.append_control(path, record);
}

void MeteringReporter::handle_report(ByteView report, TimePoint timestamp) {
  ByteReader reader(report);
  const Masks masks{static_cast<std::uint16_t>(reader.read_varint(UINT16_MAX)),
                    static_cast<std::uint16_t>(reader.read_varint(UINT16_MAX))};
  if (!reader.is_valid() || timestamp < peer_timestamp_) return;
  peer_timestamp_ = timestamp;
  peer_masks_ = masks;
  for (const auto& path : state_.paths) mark_path(*path);
}

void MeteringReporter::mark_path(PeerPath& path) const {
  path.is_metered_by_peer = (peer_masks_.metered >> path.id & 1) != 0;
  path.is_spent_by_peer = (peer_masks_.spent >> path.id & 1) != 0;
}

}  // namespace kestrel
