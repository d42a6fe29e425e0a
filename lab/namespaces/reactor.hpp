// Runs callbacks when descriptors are ready and when timers expire.
#pragma once

#include <sys/epoll.h>

#include <memory>

#include "lab/event_queue.hpp"
#include "namespaces/system.hpp"

namespace kestrel::lab::namespaces {

// For a handler that reads and writes until EAGAIN.
inline constexpr std::uint32_t kEdgeTriggeredEvents = EPOLLIN | EPOLLOUT | EPOLLET;

class Reactor {
 public:
  using Callback = std::function<void()>;

  Reactor();

  // Watches `descriptor` until it is closed. The handler can be called spuriously, even after that, so what it
  // captures must outlive the reactor's last poll.
  void watch_descriptor(const FileDescriptor& descriptor, std::uint32_t events, Callback handler);
  void schedule_callback(Duration delay, Callback callback);

  // Waits at most `timeout`, then runs the handlers and the timers that are ready.
  void poll_events(Duration timeout);

  // Each poll calls `handler` before it waits.
  void add_flush_handler(Callback handler) { flush_handlers_.push_back(std::move(handler)); }
  // When the last wait ended, by CLOCK_MONOTONIC.
  [[nodiscard]] Duration get_poll_time() const { return last_poll_time_; }

 private:
  std::vector<Callback> flush_handlers_;
  FileDescriptor epoll_;
  EventQueue timers_;                                // In the time of CLOCK_MONOTONIC.
  std::vector<std::shared_ptr<Callback>> handlers_;  // Indexed by descriptor.
  Duration last_poll_time_{};
  bool has_backlog_ = false;
};

}  // namespace kestrel::lab::namespaces
