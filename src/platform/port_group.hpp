// What the sockets of one UDP port share: the kernel's choice among them, and the addresses from which to reply.
#pragma once

#include <mutex>

#include "base/file_descriptor.hpp"
#include "bulk/realtime_sync.hpp"
#include "platform/reply_address_table.hpp"

namespace kestrel {

// The sockets must bind in order: for each shard its main socket, and then its command socket. Thread-safe.
class PortGroup {
 public:
  PortGroup(bool is_ipv6, std::size_t shard_count) : is_ipv6_(is_ipv6), shard_count_(shard_count) {}

  // A datagram goes to the shard that its bytes 1 to 3 name, which in a sealed frame are the session index. Sets
  // whether the commands of `shard` go to its command socket. `socket` is any of the group. Returns false and sets
  // errno on failure.
  bool set_steering(const FileDescriptor& socket, std::size_t shard, bool separates_commands);

  // An initiation may arrive on one shard and be answered by another.
  void set_reply_address(const Endpoint& remote, const IpAddress& local);
  [[nodiscard]] std::optional<IpAddress> find_reply_address(const Endpoint& remote) const;

 private:
  const bool is_ipv6_;
  const std::size_t shard_count_;
  mutable PriorityMutex mutex_;
  std::uint32_t separating_shard_mask_ = 0;
  ReplyAddressTable reply_addresses_;
};

}  // namespace kestrel
