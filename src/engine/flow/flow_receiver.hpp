// The receiving half of one flow: reassembles, decodes, removes duplicates, restores order and enforces the deadline.
#pragma once

#include "base/packet_buffer.hpp"
#include "engine/connection/connection_state.hpp"
#include "engine/flow/memory_account.hpp"
#include "fec/erasure_decoder.hpp"
#include "traffic/udp_template.hpp"

namespace kestrel {

struct ReceiveContext {
  ConnectionState& state;
  MemoryAccount memory{state.node.inbound_flow_bytes, state.node.shards.count};
  // Counts the sequence numbers that records skip, since each costs a slot and one record can skip thousands.
  Pacer gap_budget{1'000'000, 100ms};
  // By class. Counts the decoding and scanning that exceed what the sizes of the records justify, in bytes of field
  // arithmetic.
  std::vector<Pacer> work_budgets{kClassCount, Pacer(200'000'000, 50ms)};
  // Of the frame that arrived last.
  TimePoint frame_timestamp;
  LinkId link{};
  TimePoint newest_timestamp;  // Of all frames.
};

// Returns 0 for a flow of another kind.
std::uint64_t read_channel_generation(const FlowRecord& description);

class FlowReceiver {
 public:
  // Returns null if the description is invalid.
  static std::unique_ptr<FlowReceiver> create_receiver(ReceiveContext& context, const FlowRecord& description);
  FlowReceiver(ReceiveContext& context, const FlowRecord& description);
  ~FlowReceiver();

  // `description` is from the frame that arrived last.
  void update_allowance(const FlowRecord& description);

  // Each returns false if the record was refused for lack of memory or of work budget, and so must not be acknowledged.
  bool add_record(const PacketRecord& record);
  bool add_record(const ParityRecord& record);

  // Delivers what may be delivered. Returns when to call again, or kNever if nothing waits for a time.
  TimePoint deliver_packets();

  [[nodiscard]] bool is_waiting() const { return next_sequence_ < slots_.get_end(); }
  [[nodiscard]] bool is_replaced_channel() const {
    return kind_ == FlowKind::kChannel && channel_generation_ != state_.channel_generation;
  }
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_; }

 private:
  struct Slot {
    PacketBuffer symbol;
    std::uint64_t missing_units = ~std::uint64_t{0};
    TimePoint ingress_time;  // On the peer's clock.
    TimePoint arrival_time;
    bool is_deferrable = false;
    bool is_uncompressed = false;
    bool is_delivered = false;
  };

  [[nodiscard]] bool has_free_memory() const;
  bool prepare_range(std::uint64_t floor, std::uint64_t first, std::uint64_t end);
  void charge_work(std::size_t record_size);
  void store_bytes(Slot& slot, const PacketRecord& record, TimePoint ingress_time);
  // One record can complete the recovery of packets outside its own range, and says nothing about those.
  void collect_recovered_symbols(std::uint64_t first_deferrable, std::size_t deferrable_count);
  [[nodiscard]] std::optional<DeliveryWindow> get_window(const Slot& slot) const;
  [[nodiscard]] TimePoint get_gap_timeout();
  // Returns when to try again if the packet must wait.
  std::optional<TimePoint> try_deliver(Slot& slot, std::uint64_t sequence, ByteView payload);
  void deliver_payload(std::uint64_t sequence, ByteView payload, bool is_uncompressed, const DeliveryWindow& window);
  // Call when next_sequence_ is given up.
  void record_skip();
  void count_discard(DropReason reason);
  void discard_slots(std::uint64_t sequence);
  void update_held_bytes();

  ReceiveContext& context_;
  ConnectionState& state_;
  TrafficClass traffic_class_;
  FlowKind kind_;
  std::uint64_t channel_generation_;
  bool is_coded_;
  const bool is_parity_reliable_;  // The sender does not repeat what acknowledged parity can recover.
  std::optional<UdpTemplate> udp_template_;
  Service service_{};
  Duration allowance_{};
  TimePoint allowance_timestamp_ = kDistantPast;
  std::optional<std::uint64_t> first_counter_;  // See ServicePacket::has_counter.
  Bytes service_prefix_;
  SequenceRing<Slot> slots_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t gap_end_ = 0;  // No complete packet waits before it.
  std::uint64_t floor_ = 0;
  std::vector<std::uint64_t> skipped_sequences_;  // The newest that were given up while their sender still resent them.
  ErasureDecoder decoder_;
  std::size_t scanned_slot_count_ = 0;  // Since the last charge_work.
  std::size_t symbol_bytes_ = 0;
  std::size_t held_bytes_ = 0;
  std::uint16_t ip_id_ = 0;
  TimePoint receive_time_;
};

}  // namespace kestrel
