// The sockets of one real-time stream.
#pragma once

#include "namespaces/io_worker.hpp"
#include "namespaces/real_time_experiment.hpp"

namespace kestrel::lab::namespaces {

// The constructors and the methods about multicast must run in the node's network namespace. The sockets use the
// wildcard address, because the overlay address exists only while the daemon runs.

class UdpSender {
 public:
  explicit UdpSender(const Stream& stream);

  // Must be called again whenever the daemon recreates its interface.
  void select_multicast_interface();
  void send_payload(ByteView payload);
  // Passes the datagrams that reach the socket to Experiment::handle_encoder_feedback.
  void watch_feedback(IoWorker& worker, RealTimeExperiment& experiment);

 private:
  const Stream& stream_;
  FileDescriptor socket_;
};

class UdpReceiver {
 public:
  // `send_queue` reports the stream's sends.
  UdpReceiver(IoWorker& worker, TaskQueue& send_queue, RealTimeExperiment& experiment, const Stream& stream,
              NodeIndex node);

  // Must be called again whenever the daemon recreates its interface.
  void join_multicast_group();

 private:
  void receive_payloads();

  IoWorker& worker_;
  TaskQueue& send_queue_;
  RealTimeExperiment& experiment_;
  const Stream& stream_;
  NodeIndex node_;
  FileDescriptor socket_;
  int joined_interface_index_ = 0;
};

}  // namespace kestrel::lab::namespaces
