#include "namespaces/reactor.hpp"

#include <algorithm>
#include <array>
#include <thread>

namespace kestrel::lab::namespaces {

// Handling events in batches saves wake-ups, and delays each by at most this; see journal/namespace-lab.md.
constexpr Duration kMinPollInterval = 250us;

Reactor::Reactor()
    : epoll_(own_descriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timers_(read_system_clock(CLOCK_MONOTONIC)) {}

void Reactor::watch_descriptor(const FileDescriptor& descriptor, std::uint32_t events, Callback handler) {
  epoll_event event{.events = events, .data = {.fd = descriptor.get_number()}};
  check_system_call(epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, descriptor.get_number(), &event), "epoll_ctl");
  handlers_.resize(std::max<std::size_t>(handlers_.size(), descriptor.get_number() + 1));
  handlers_[descriptor.get_number()] = std::make_shared<Callback>(std::move(handler));
}

void Reactor::schedule_callback(Duration delay, Callback callback) {
  timers_.schedule_event(read_system_clock(CLOCK_MONOTONIC) + delay, std::move(callback));
}

void Reactor::poll_events(Duration timeout) {
  for (const Callback& handler : flush_handlers_) handler();
  const Duration start_time = read_system_clock(CLOCK_MONOTONIC);
  const Duration end_time = std::min(start_time + timeout, timers_.get_next_time());
  if (!has_backlog_) std::this_thread::sleep_for(last_poll_time_ + kMinPollInterval - start_time);
  timeout = std::max(Duration{}, end_time - read_system_clock(CLOCK_MONOTONIC));
  const timespec wait_time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count() * 1000};
  std::array<epoll_event, 64> events;
  const int event_count = epoll_pwait2(epoll_.get_number(), events.data(), events.size(), &wait_time, nullptr);
  if (event_count < 0 && errno != EINTR) check_system_call(event_count, "epoll_pwait2");
  last_poll_time_ = read_system_clock(CLOCK_MONOTONIC);
  for (int index = 0; index < event_count; ++index) {
    // The copy keeps a handler alive while it replaces itself.
    const std::shared_ptr<Callback> handler = handlers_[events[index].data.fd];
    (*handler)();
  }
  timers_.run_until(read_system_clock(CLOCK_MONOTONIC));
  has_backlog_ = event_count == events.size();
}

}  // namespace kestrel::lab::namespaces
