// A socket filter that selects, by their headers, the outgoing packets that may be commands.
#pragma once

#include <linux/filter.h>

#include <vector>

#include "traffic/rule.hpp"

namespace kestrel {

// The kernel and the daemon run the same program, so they agree on every packet.
class CommandFilter {
 public:
  // The first rule that matches decides. An IPv6 prefix is compared in 32 of its bits, and rules that exceed the size
  // of a program are ignored. Either error only changes the queue in which a packet waits, and not its class.
  explicit CommandFilter(std::span<const Rule> rules = {});

  [[nodiscard]] bool accepts_packet(ByteView packet) const;
  [[nodiscard]] std::span<const sock_filter> get_program() const { return program_; }

 private:
  std::vector<sock_filter> program_;
};

}  // namespace kestrel
