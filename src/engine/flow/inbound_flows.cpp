#include "engine/flow/inbound_flows.hpp"

namespace kestrel {
namespace {

// Longer than any deadline, so a forgotten flow cannot deliver a packet twice.
constexpr Duration kIdleFlowLifetime = 45s;
static_assert(kIdleFlowLifetime > 2 * kMaxDeadline);
// A correct sender retires flows too slowly to reach this.
constexpr std::size_t kMaxFlowCount = 4608;

}  // namespace

void InboundFlows::start_frame(TimePoint timestamp, LinkId link) {
  context_.frame_timestamp = timestamp;
  context_.newest_timestamp = std::max(context_.newest_timestamp, timestamp);
  context_.link = link;
}

InboundFlows::Flow* InboundFlows::find_flow(FlowId id) {
  if (recent_flow_ != nullptr && recent_flow_->id == id) return recent_flow_;
  const auto entry = flows_.find(id);
  return entry == flows_.end() ? nullptr : recent_flow_ = &entry->second;
}

bool InboundFlows::add_record(const FlowRecord& record) {
  if (Flow* flow = find_flow(record.flow)) {
    flow->receiver->update_allowance(record);
    return true;
  }
  if (flows_.size() >= kMaxFlowCount) return false;
  auto receiver = FlowReceiver::create_receiver(context_, record);
  if (!receiver) return false;
  flows_.emplace(record.flow, Flow{record.flow, std::move(receiver)});
  return true;
}

void InboundFlows::run_pass() {
  std::erase_if(waiting_flows_, [&](Flow* flow) {
    context_.state.schedule_wakeup(flow->receiver->deliver_packets());
    flow->is_listed = flow->receiver->is_waiting();
    return !flow->is_listed;
  });
  const TimePoint now = context_.state.get_now();
  if (now < eviction_time_) return;
  eviction_time_ = now + 5s;
  recent_flow_ = nullptr;
  std::erase_if(flows_, [&](auto& entry) {
    const Flow& flow = entry.second;
    const bool is_permanent = get_flow_class(flow.id) == TrafficClass::kBulk && !flow.receiver->is_replaced_channel();
    if (is_permanent || now - flow.receiver->get_receive_time() < kIdleFlowLifetime) return false;
    if (flow.is_listed) std::erase(waiting_flows_, &flow);
    return true;
  });
}

}  // namespace kestrel
