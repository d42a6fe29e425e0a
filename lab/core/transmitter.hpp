// A bottleneck for IP packets: drop-tail queues served at a rate with link-layer retries, or a token-bucket policer.
#pragma once

#include <deque>

#include "lab/channel_arbiter.hpp"
#include "lab/medium.hpp"

namespace kestrel::lab {

class Transmitter {
 public:
  // The radio hop that follows the transmitter.
  struct Hop {
    // The fraction of the transmitter's rate at which the packet moves.
    std::function<double(const AirPacket&)> get_rate_scale;
    // Called at the end of each attempt. Returns false, with the packet unchanged, if it is lost and may be repeated.
    std::function<bool(AirPacket&, unsigned retry_count)> finish_attempt;
  };

  Transmitter(const MediumSpec& spec, EventQueue& queue, MediumStatistics& statistics, Random& random, Hop hop);

  // Makes this the radio of `node`, which takes a turn only when `arbiter` grants it.
  void set_arbiter(ChannelArbiter& arbiter, NodeIndex node);
  // If the medium has node queues, each `owner` has its own queue and an equal share of the airtime.
  void enqueue_packet(AirPacket packet, NodeIndex owner);
  void set_rate(double rate_kbit);
  // The airtime of the TCP packets, which are all from outside the tunnel, that wait in the queue of `owner`.
  [[nodiscard]] double get_foreign_wait_ms(NodeIndex owner) const;

 private:
  struct QueuedPacket {
    LabTime entry_time;
    AirPacket packet;
  };
  // Airtime is counted in the bytes that the full rate carries in that time.
  struct NodeQueue {
    std::deque<QueuedPacket> packets;
    std::size_t byte_count = 0;
    std::size_t foreign_byte_count = 0;
    std::size_t foreign_packet_count = 0;
    double deficit_bytes = 0;
    bool is_scheduled = false;
  };
  // The queues of one 802.11 access category, in deficit round robin.
  struct Category {
    std::vector<std::unique_ptr<NodeQueue>> queues;  // By owner. Created at first use.
    std::deque<NodeQueue*> schedule;                 // The queues with packets or with a negative deficit.
    std::size_t backlogged_count = 0;
    bool has_granted_quantum = false;  // To the first queue of `schedule`.
  };

  [[nodiscard]] double get_time_us() const { return static_cast<double>(queue_.get_time().count()); }
  [[nodiscard]] double get_packet_airtime_us() const { return static_cast<double>(spec_.packet_airtime.count()); }
  void police_packet(AirPacket packet);
  void refill_tokens();
  Category* select_category();
  NodeQueue& select_queue(Category& category) const;
  void request_turn(double time_us);
  void start_turn(double start_time_us);
  bool extend_aggregate(NodeIndex source, NodeIndex destination, double start_time_us);
  void start_packet(const std::deque<QueuedPacket>::iterator& entry, double overhead_us, double start_time_us);
  void start_attempt(double overhead_us, double start_time_us);
  void schedule_completion();
  void complete_attempt();

  const MediumSpec& spec_;
  EventQueue& queue_;
  MediumStatistics& statistics_;
  Random& random_;
  Hop hop_;
  ChannelArbiter* arbiter_ = nullptr;
  NodeIndex node_ = 0;       // Set with `arbiter_`.
  bool is_waiting_ = false;  // For `arbiter_` to grant a turn.
  double bytes_per_us_;
  std::vector<Category> categories_;
  Category* current_category_ = nullptr;
  NodeQueue* current_queue_ = nullptr;
  std::optional<AirPacket> current_packet_;
  unsigned retry_count_ = 0;
  // Fractions of a microsecond are kept, so that rounding does not lower the rate.
  double turn_start_time_us_ = 0;
  double progress_time_us_;
  double remaining_overhead_us_ = 0;
  double remaining_bytes_ = 0;
  double token_bytes_;
  std::uint64_t timer_generation_ = 0;
};

}  // namespace kestrel::lab
