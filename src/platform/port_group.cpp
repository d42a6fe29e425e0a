#include "platform/port_group.hpp"

#include "platform/outer_dscp.hpp"
#include "platform/packet_filter.hpp"

namespace kestrel {

// The program returns the index of the socket that gets a datagram.
bool PortGroup::set_steering(const FileDescriptor& socket, std::size_t shard, bool separates_commands) {
  const std::lock_guard lock(mutex_);
  separating_shard_mask_ = (separating_shard_mask_ & ~(1U << shard)) | (separates_commands ? 1U << shard : 0);
  const std::array program = {
      // X = the shard.
      make_statement(BPF_LD | BPF_W | BPF_ABS, 0), make_statement(BPF_ALU | BPF_AND, 0xffffff),
      make_statement(BPF_ALU | BPF_MOD, shard_count_), make_statement(BPF_MISC | BPF_TAX, 0),
      // A = the mask if the DSCP is that of commands, or else 0.
      make_statement(BPF_LD | BPF_H | BPF_ABS, SKF_NET_OFF), make_statement(BPF_ALU | BPF_RSH, is_ipv6_ ? 6 : 2),
      make_statement(BPF_ALU | BPF_AND, 0x3f), make_jump(BPF_JEQ, kOuterDscps[to_index(TrafficClass::kCommand)], 0, 2),
      make_statement(BPF_LD, separating_shard_mask_), make_statement(BPF_JMP | BPF_JA, 1), make_statement(BPF_LD, 0),
      // Returns 2 * X + bit X of A.
      make_statement(BPF_ALU | BPF_RSH | BPF_X, 0), make_statement(BPF_ALU | BPF_AND, 1),
      make_statement(BPF_ALU | BPF_ADD | BPF_X, 0), make_statement(BPF_ALU | BPF_ADD | BPF_X, 0),
      make_statement(BPF_RET | BPF_A, 0)};
  return attach_program(socket, program, SO_ATTACH_REUSEPORT_CBPF);
}

void PortGroup::set_reply_address(const Endpoint& remote, const IpAddress& local) {
  if (shard_count_ == 1) return;
  const std::lock_guard lock(mutex_);
  reply_addresses_.set_address(remote, local);
}

std::optional<IpAddress> PortGroup::find_reply_address(const Endpoint& remote) const {
  const std::lock_guard lock(mutex_);
  return reply_addresses_.find_address(remote);
}

}  // namespace kestrel
