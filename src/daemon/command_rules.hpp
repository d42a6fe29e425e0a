// The rules that select the packets of the commands' kernel queue.
#pragma once

#include "base/time.hpp"
#include "platform/command_filter.hpp"

namespace kestrel {

// The classifier recognizes MAVLink on any port by its heartbeat, but the kernel's filter sees only headers. So the
// ports of such flows are added to the configured and built-in rules.
class CommandRules {
 public:
  static constexpr std::size_t kMaxLearnedFlowCount = 16;
  // Past that number, a flow replaces the oldest at most this often.
  static constexpr Duration kReplacementInterval = 10s;

  void set_configured_rules(std::vector<Rule> rules);
  // For each packet from the host.
  void observe_packet(ByteView packet, TimePoint now);

  // Returns the filter if it has changed since the previous call.
  std::optional<CommandFilter> take_changed_filter();

 private:
  void compile_filter();

  std::vector<Rule> configured_rules_;
  std::vector<PortRange> source_ports_;  // Of the learned flows, oldest first.
  std::vector<PortRange> destination_ports_;
  TimePoint replacement_time_ = kDistantPast;
  CommandFilter filter_;
  bool has_changed_ = false;
};

}  // namespace kestrel
