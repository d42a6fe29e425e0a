// Carries one FileSender's requests to a peer, and the replies back. It stores nothing, and may lose requests.
#pragma once

#include "bulk/message.hpp"
#include "files/protocol.hpp"

namespace kestrel {

class FileTransport {
 public:
  virtual ~FileTransport() = default;

  // A request that is accepted can still be lost, which take_state shows.
  virtual BulkResult<> post_request(Bytes payload) = 0;
  // Does not wait.
  virtual BulkResult<TransportState> take_state() = 0;
  // The post with `key` has deferred a file for the role for too long. A zero key withdraws that.
  virtual void set_blocked_carrier(const Key& /*key*/) {}
  // Changes when the peer may have restarted. A transport that cannot tell returns 0.
  [[nodiscard]] virtual std::uint64_t get_channel_generation() const { return 0; }
};

}  // namespace kestrel
