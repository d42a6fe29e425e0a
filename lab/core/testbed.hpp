// What an experiment needs from the hosts, whether they are simulated or real.
#pragma once

#include "lab/packet_source.hpp"

namespace kestrel::lab {

// Each view is valid only during the call. No method may block for long.
class NetworkOutput {
 public:
  virtual ~NetworkOutput() = default;

  // `bytes` is one IPv4 packet, or on a serial link a part of the byte stream.
  virtual void deliver_link_bytes(NodeIndex node, LinkIndex link, ByteView bytes) = 0;
  // The interface goes down or up, or the serial device disappears or returns.
  virtual void set_link_plugged(NodeIndex node, LinkIndex link, bool is_plugged) = 0;
  // While a serial port is stalled, the host's writes stay in its own buffer.
  virtual void set_port_stalled(NodeIndex node, LinkIndex link, bool is_stalled) = 0;
};

class Testbed : public NetworkOutput {
 public:
  // Applies an action from kKill to kStepWallClock to one node. Kill and start alternate, as do pause and resume.
  virtual void apply_host_event(NodeIndex node, const EventSpec& event) = 0;
  // Changes which of its peers the configuration of `node` leaves out, and reloads it. At first they are
  // Scenario::joining_nodes.
  virtual void set_unlisted_nodes(NodeIndex node, const NodeList& unlisted_nodes) = 0;
  // Gives a signed policy to the daemon of `node`, now or when it next runs.
  virtual void apply_policy(NodeIndex /*node*/, ByteView /*policy*/) {}

  // Answered by Experiment::handle_udp_send, in order and before the payload can arrive.
  virtual void send_udp_payload(const Stream& stream, ByteView payload, FramePosition position) = 0;

  // Asks the sender's daemon, for an adaptive encoder. A running daemon answers through
  // Experiment::handle_usable_video_rate, possibly before this call returns.
  virtual void request_usable_video_rate(const Stream& stream) = 0;

  // Answered by one call of Experiment::handle_submit_result, which may come before this call returns. A stream has
  // at most one request outstanding. A request that failed is repeated with the same key.
  virtual void submit_bulk_message(const Stream& stream, const std::string& idempotency_key, Bytes body) = 0;

  // Whether the sending daemon reports the message as expired. Asked only after the traffic period, about a message
  // that is missing and past its lifetime. A missing message that nobody reports as expired counts as lost.
  virtual bool is_bulk_message_expired(const Stream& /*stream*/, const std::string& /*idempotency_key*/) {
    return false;
  }

  // Opens or closes one TCP connection that sends as fast as it can.
  virtual void set_tcp_running(const Stream& stream, bool is_running) = 0;
};

}  // namespace kestrel::lab
