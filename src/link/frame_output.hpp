// The devices of a node's links, as its driver provides them.
#pragma once

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/identifiers.hpp"

namespace kestrel {

// The methods are private so that no frame can reach a device without passing its LinkScheduler. Each view is valid
// only during the call.
class FrameOutput {
 public:
  virtual ~FrameOutput() = default;

 private:
  friend class LinkScheduler;

  // The driver may batch datagrams until Engine::process_timeouts returns. A datagram that cannot be sent is dropped.
  // `traffic_class` selects the outer DSCP.
  virtual void send_datagram(LinkId link, const Endpoint& destination, ByteView datagram,
                             TrafficClass traffic_class) = 0;
  // Sends from the link's alternate port.
  virtual void send_alternate_datagram(LinkId /*link*/, const Endpoint& /*destination*/, ByteView /*datagram*/,
                                       TrafficClass /*traffic_class*/) {}

  // True while the driver holds datagrams that the link's interface has no room for. Video, default and bulk traffic
  // then waits in the engine, which asks again every millisecond.
  [[nodiscard]] virtual bool is_link_busy(LinkId /*link*/) const { return false; }

  // Writes one whole frame. Returns false, having written nothing, if the port has not drained the earlier ones.
  virtual bool send_serial_frame(LinkId link, ByteView frame) = 0;
};

}  // namespace kestrel
