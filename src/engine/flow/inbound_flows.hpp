// A connection's receiving flows.
#pragma once

#include <unordered_map>

#include "engine/flow/flow_receiver.hpp"

namespace kestrel {

class InboundFlows {
 public:
  explicit InboundFlows(ConnectionState& state) : context_{state} {}

  // Call before the records of each frame.
  void start_frame(TimePoint timestamp, LinkId link);

  // Each returns false if the record was refused, and so must not be acknowledged.
  bool add_record(const FlowRecord& record);
  template <typename DataRecord>
  bool add_record(const DataRecord& record) {
    Flow* flow = find_flow(record.flow);
    if (flow == nullptr) return false;
    const bool is_accepted = flow->receiver->add_record(record);
    if (flow->receiver->is_waiting() && !std::exchange(flow->is_listed, true)) waiting_flows_.push_back(flow);
    return is_accepted;
  }

  // Ends the waits that are due, and forgets idle flows.
  void run_pass();

 private:
  struct Flow {
    FlowId id{};
    std::unique_ptr<FlowReceiver> receiver;
    bool is_listed = false;
  };

  Flow* find_flow(FlowId id);

  ReceiveContext context_;
  std::unordered_map<FlowId, Flow> flows_;
  std::vector<Flow*> waiting_flows_;
  Flow* recent_flow_ = nullptr;
  TimePoint eviction_time_ = kDistantPast;
};

}  // namespace kestrel
