#include "engine/connection/radio_feedback.hpp"

namespace kestrel {
namespace {

void raise_radio_delay(PeerPath& path, const RadioDelayRecord& record, TimePoint now) {
  const Duration delay = path.model.get_latest_net_delay() - record.excess;
  const Duration rise = delay - path.model.reference.get_base(now);
  if (rise <= 0us) return;
  path.model.reference.raise_base(delay, now);
  path.link.get_scheduler().handle_radio_delay_rise(rise);
}

}  // namespace

void measure_radio_delay(Link& link, const RadioArrival& frame, ReferenceDelay& reference) {
  link.add_radio_arrival(frame);
  reference.set_jitter(link.get_radio_delay().get_idle_wait());
  if (!reference.has_value()) return;
  if (const auto delay = link.get_radio_delay().find_raised_delay(reference.get_base(frame.receive_time))) {
    reference.raise_base(*delay, frame.receive_time);
  }
}

void handle_radio_ack(PeerPath& path, PeerId peer, std::span<const Record> records, TimePoint now) {
  Path& model = path.model;
  Duration queue_delay = model.delay.get_latest_queue_delay() - path.get_delay_rise(now);
  if (path.link.is_direct_radio()) {
    for (const Record& record : records) {
      const auto* radio_delay = std::get_if<RadioDelayRecord>(&record);
      if (radio_delay != nullptr && radio_delay->path_id == path.id) raise_radio_delay(path, *radio_delay, now);
    }
    const Duration idle_wait = path.link.get_radio_delay().get_idle_wait();
    model.reference.set_jitter(idle_wait);
    model.set_air_rate(path.link.get_radio_delay().get_air_rate());
    queue_delay = model.get_latest_net_delay() - model.reference.get_base(now) - idle_wait;
  } else if (model.reference.get_step_time() == now) {
    path.link.get_scheduler().handle_radio_delay_rise(path.get_delay_rise(now));
  }
  path.link.get_scheduler().add_radio_sample(
      {peer, model.get_acknowledged_send_time(), std::max(0us, queue_delay),
       path.link.is_direct_radio() ? std::optional(model.get_latest_net_delay()) : std::nullopt},
      path.link.get_turn_wait());
  model.set_fixed_rate(path.link.get_rate());
}

}  // namespace kestrel
