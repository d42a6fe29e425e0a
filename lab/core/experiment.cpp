#include "lab/experiment.hpp"

#include <algorithm>

#include "lab/medium.hpp"
#include "lab/membership.hpp"
#include "lab/real_time_traffic.hpp"
#include "lab/reliable_traffic.hpp"

namespace kestrel::lab {
namespace {

constexpr Duration kDrainPollInterval = 500ms;
constexpr Duration kForeignQueueSampleInterval = 10ms;
constexpr Duration kLinkSampleInterval = 250ms;

// Returns nothing if `action` does not apply to a daemon in `state`.
std::optional<DaemonState> get_next_state(DaemonState state, Action action) {
  switch (action) {
    case Action::kKill:
      return state == DaemonState::kRunning || state == DaemonState::kPaused ? std::optional(DaemonState::kKilled)
                                                                             : std::nullopt;
    case Action::kStart:
      return state == DaemonState::kKilled ? std::optional(DaemonState::kRunning) : std::nullopt;
    case Action::kPause:
      return state == DaemonState::kRunning ? std::optional(DaemonState::kPaused) : std::nullopt;
    case Action::kResume:
      return state == DaemonState::kPaused ? std::optional(DaemonState::kRunning) : std::nullopt;
    case Action::kJoin:
      return state == DaemonState::kAbsent ? std::optional(DaemonState::kRunning) : std::nullopt;
    default:
      return state;
  }
}

// Completes total.useful_kbit, which holds the real-time classes' part, and relates it to the load on all media.
void add_total_metrics(const Scenario& scenario, Metrics& metrics) {
  double& useful_kbit = metrics["total.useful_kbit"];
  for (const char* name : {"default.goodput_kbit", "bulk.goodput_kbit"}) {
    if (metrics.contains(name)) useful_kbit += metrics[name];
  }
  double& wire_kbit = metrics["total.wire_kbit"];
  for (const MediumSpec& medium : scenario.media) wire_kbit += metrics.at(medium.name + ".wire_kbit");
  if (wire_kbit > 0) metrics["total.wire_efficiency"] = useful_kbit / wire_kbit;
}

struct TracePlayback {
  std::shared_ptr<const LinkTrace> trace;
  MediumIndex medium = 0;
  NodeIndex node = 0;
  std::uint64_t version = 0;  // Of the event that started the trace.
};

}  // namespace

class Experiment::Implementation {
 public:
  Implementation(const Topology& plan, EventQueue& event_queue, Testbed& hosts)
      : topology(plan),
        queue(event_queue),
        testbed(hosts),
        recorder(plan.scenario.duration),
        fleet(plan),
        membership(plan, hosts),
        real_time_traffic(plan, fleet, event_queue, hosts, recorder),
        reliable_traffic(plan, event_queue, hosts, recorder) {
    for (MediumIndex index = 0; index < fleet.media.size(); ++index) {
      const MediumContext context{topology, index, fleet.media[index], queue, testbed, recorder};
      const bool is_serial = topology.scenario.media[index].type == MediumType::kSerial;
      media.push_back(is_serial ? make_serial_medium(context) : make_packet_medium(context));
    }
  }

  void schedule_scenario_event(const EventSpec& event, LabTime time) {
    if (time >= topology.scenario.duration) return;
    queue.schedule_event(time, [this, &event, time] {
      apply_event(event);
      if (event.period > 0s) schedule_scenario_event(event, time + event.period);
    });
  }

  void apply_event(const EventSpec& event) {
    recorder.get_event_log().add_event(queue.get_time(), event.action, describe_event(topology.scenario, event));
    if (event.action == Action::kRevoke) {
      membership.revoke_nodes(event.nodes, queue.get_time());
      for (const NodeIndex node : event.nodes) fleet.revoked_nodes.set(node);
    } else if (event.action == Action::kDestroy) {
      for (const NodeIndex node : event.nodes) destroy_node(node);
    } else if (is_host_action(event.action)) {
      if (event.action == Action::kJoin) membership.add_nodes(event.nodes, queue.get_time());
      for (const NodeIndex node : event.nodes) apply_host_event(node, event);
    } else {
      fleet.media[event.medium].apply_event(event, queue.get_time());
      media[event.medium]->handle_state_change(&event);
      for (const auto& trace : event.traces) start_trace(event, trace);
    }
    update_routes();
  }

  void update_routes() {
    fleet.invalidate_routes();
    real_time_traffic.update_routes();
  }

  void schedule_motion(LabTime time) {
    if (time >= topology.scenario.duration) return;
    queue.schedule_event(time, [this, time] {
      fleet.move_nodes(kMotionInterval);
      for (MediumIndex index = 0; index < media.size(); ++index) {
        if (topology.scenario.media[index].range_m > 0) media[index]->handle_state_change(nullptr);
      }
      update_routes();
      schedule_motion(time + kMotionInterval);
    });
  }

  // Each node starts at its own offset, which is the same for both directions.
  void start_trace(const EventSpec& event, const std::shared_ptr<const LinkTrace>& trace) {
    const std::vector<LinkTrace::Step>& steps = trace->steps;
    Duration period{};
    for (const LinkTrace::Step& step : steps) period += step.length;
    for (const NodeIndex node : event.nodes) {
      if (fleet.media[event.medium].get_member(node).is_wired) continue;
      Random random(topology.scenario.seed, SeedDomain::kTrace,
                    {event.medium, node, static_cast<std::uint64_t>(queue.get_time().count())});
      Duration offset{random.draw_bits() % period.count()};
      std::size_t index = 0;
      while (offset >= steps[index].length) offset -= steps[index++].length;
      play_trace({trace, event.medium, node, fleet.media[event.medium].get_version()}, index, offset);
    }
  }

  // Applies the step at `index`, of which `offset` has already passed, unless a later event has set its conditions.
  void play_trace(const TracePlayback& playback, std::size_t index, Duration offset) {
    const std::vector<LinkTrace::Step>& steps = playback.trace->steps;
    const LinkTrace::Step& step = steps[index];
    const auto apply_value = [&](Condition condition, double value) {
      return fleet.media[playback.medium].apply_trace_value(playback.node, playback.version, condition, value);
    };
    const bool has_set_rate = playback.trace->has_rate && apply_value(Condition::kRateKbit, step.rate_kbit);
    const bool has_set_delay = playback.trace->has_delay && apply_value(Condition::kDelayMs, step.delay_ms);
    if (!has_set_rate && !has_set_delay) return;
    if (has_set_rate) media[playback.medium]->update_node_rate(playback.node);
    const double previous_rate_kbit = steps[(index + steps.size() - 1) % steps.size()].rate_kbit;
    if (has_set_delay || (step.rate_kbit == 0) != (previous_rate_kbit == 0)) update_routes();
    queue.schedule_event(
        queue.get_time() + steps[index].length - offset,
        [this, playback, next_index = (index + 1) % steps.size()] { play_trace(playback, next_index, {}); });
  }

  void apply_host_event(NodeIndex node, const EventSpec& event) {
    const std::optional<DaemonState> state = get_next_state(fleet.daemons[node], event.action);
    if (!state) return;
    fleet.daemons[node] = *state;
    if (event.wipes_state) reliable_traffic.handle_wipe(node);
    testbed.apply_host_event(node, event.action == Action::kJoin ? EventSpec{.action = Action::kStart} : event);
  }

  void destroy_node(NodeIndex node) {
    apply_host_event(node, {.action = Action::kKill});
    fleet.daemons[node] = DaemonState::kDestroyed;
    reliable_traffic.handle_destruction(node);
  }

  void sample_link_states() {
    const LabTime now = queue.get_time();
    if (now >= topology.scenario.duration) return;
    for (const MediumState& medium : fleet.media) {
      recorder.get_series(kLinkStateChart, medium.get_spec().name + ".up", Aggregation::kLevel)
          .add_sample(now, medium.compute_working_ratio());
    }
    queue.schedule_event(now + kLinkSampleInterval, [this] { sample_link_states(); });
  }

  // A queue of other people's traffic is part of a link's delay, so it decides whether the link is fast.
  void sample_foreign_queues(MediumIndex medium) {
    if (queue.get_time() >= topology.scenario.duration) return;
    for (const NodeIndex node : topology.scenario.media[medium].members) {
      for (const Direction direction : {Direction::kTx, Direction::kRx}) {
        fleet.media[medium].set_foreign_wait(node, direction, media[medium]->get_foreign_wait_ms(node, direction));
      }
    }
    update_routes();
    queue.schedule_event(queue.get_time() + kForeignQueueSampleInterval,
                         [this, medium] { sample_foreign_queues(medium); });
  }

  void end_traffic_period() {
    for (MediumIndex index = 0; index < media.size(); ++index) {
      fleet.media[index].restore_defaults();
      media[index]->handle_state_change(nullptr);
    }
    for (NodeIndex node = 0; node < topology.nodes.size(); ++node) {
      apply_host_event(node, {.action = Action::kResume});
      apply_host_event(node, {.action = Action::kStart});
    }
    update_routes();
    Duration max_deadline{};
    for (const FlowSpec& flow : topology.scenario.flows) {
      max_deadline = std::max(max_deadline, topology.scenario.classes[to_index(flow.traffic_class)].max_deadline);
    }
    queue.schedule_event(queue.get_time() + max_deadline + kDrainPollInterval, [this] { poll_drain(); });
  }

  void poll_drain() {
    is_finished = reliable_traffic.poll_drain();
    if (!is_finished) queue.schedule_event(queue.get_time() + kDrainPollInterval, [this] { poll_drain(); });
  }

  const Topology& topology;
  EventQueue& queue;
  Testbed& testbed;
  Recorder recorder;
  FleetState fleet;
  std::vector<std::unique_ptr<Medium>> media;
  Membership membership;
  RealTimeTraffic real_time_traffic;
  ReliableTraffic reliable_traffic;
  bool is_finished = false;
};

Experiment::Experiment(const Topology& topology, EventQueue& queue, Testbed& testbed)
    : implementation_(std::make_unique<Implementation>(topology, queue, testbed)) {}

Experiment::~Experiment() = default;

void Experiment::start_scenario() {
  Implementation& self = *implementation_;
  for (const EventSpec& event : self.topology.scenario.events) self.schedule_scenario_event(event, event.time);
  if (self.fleet.motion.has_moving_nodes()) self.schedule_motion(kMotionInterval - self.topology.scenario.settle);
  self.queue.schedule_event(kLinkSampleInterval / 2, [&self] { self.sample_link_states(); });
  self.queue.schedule_event(self.topology.scenario.duration, [&self] { self.end_traffic_period(); });
  for (MediumIndex medium = 0; medium < self.media.size(); ++medium) {
    if (std::ranges::count(self.topology.scenario.flows, medium, &FlowSpec::bypass_medium) == 0) continue;
    self.queue.schedule_event(0s, [&self, medium] { self.sample_foreign_queues(medium); });
  }
  self.real_time_traffic.start_sending();
  self.reliable_traffic.start_sending();
}

void Experiment::apply_event(const EventSpec& event) { implementation_->apply_event(event); }

bool Experiment::is_finished() const { return implementation_->is_finished; }

void Experiment::send_link_bytes(NodeIndex node, LinkIndex link, Bytes bytes) {
  const MediumIndex medium = implementation_->topology.nodes[node].links[link].medium;
  implementation_->media[medium]->send_bytes(node, link, std::move(bytes));
}

void Experiment::handle_udp_send(const Stream& stream, ByteView payload, FramePosition position, LabTime send_time) {
  implementation_->real_time_traffic.handle_send(stream, payload, position, send_time);
}

std::optional<Duration> Experiment::handle_udp_payload(const Stream& stream, NodeIndex node, const Endpoint& source,
                                                       ByteView payload, LabTime arrival_time) {
  const std::optional<Duration> age =
      implementation_->real_time_traffic.handle_payload(stream, node, source, payload, arrival_time);
  if (age) implementation_->membership.record_delivery(stream.source, node, arrival_time - *age, arrival_time);
  return age;
}

void Experiment::handle_usable_video_rate(const Stream& stream, double rate_kbit) {
  implementation_->real_time_traffic.handle_usable_video_rate(stream, rate_kbit);
}

void Experiment::handle_encoder_feedback(const Stream& stream, ByteView payload) {
  implementation_->real_time_traffic.handle_feedback(stream, payload);
}

void Experiment::handle_tcp_bytes(const Stream& stream, std::size_t byte_count, bool is_corrupt) {
  implementation_->reliable_traffic.handle_tcp_bytes(stream, byte_count, is_corrupt);
}

void Experiment::handle_submit_result(const Stream& stream, SubmitResult result) {
  implementation_->reliable_traffic.handle_submit_result(stream, result);
}

void Experiment::handle_bulk_message(const Stream& stream, ByteView body, const BulkArrival& arrival) {
  implementation_->reliable_traffic.handle_bulk_message(stream, body, arrival);
}

void Experiment::handle_command_status(NodeIndex source, NodeIndex destination, CommandStatus status) {
  implementation_->real_time_traffic.get_status_checker().record_status({source, destination},
                                                                        implementation_->queue.get_time(), status);
}

std::string Experiment::format_progress() const {
  return implementation_->recorder.format_progress(implementation_->queue.get_time());
}

double Experiment::get_true_loss(MediumIndex medium, NodeIndex source, NodeIndex destination) const {
  const PathTruth path = implementation_->fleet.media[medium].describe_path(source, destination);
  return path.is_up ? path.loss : 1;
}

Report Experiment::build_report() const {
  Report report;
  implementation_->real_time_traffic.add_results(report);
  implementation_->membership.add_metrics(report.metrics);
  implementation_->reliable_traffic.add_metrics(report.metrics);
  for (const auto& medium : implementation_->media) medium->add_metrics(report.metrics);
  add_total_metrics(implementation_->topology.scenario, report.metrics);
  implementation_->recorder.fill_report(report);
  return report;
}

}  // namespace kestrel::lab
