#include "platform/event_loop.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>

#include "platform/clock.hpp"

namespace kestrel {

EventLoop::EventLoop()
    : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_(check_system_call(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "timerfd_create")),
      task_event_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  // Both are edge-triggered, so that neither needs a read.
  control_epoll(EPOLL_CTL_ADD, timer_.get_number(), EPOLLIN | EPOLLET);
  control_epoll(EPOLL_CTL_ADD, task_event_.get_number(), EPOLLIN | EPOLLET);
}

void EventLoop::watch_descriptor(int descriptor, Callback callback) {
  control_epoll(EPOLL_CTL_ADD, descriptor, EPOLLIN);
  if (std::ssize(callbacks_) <= descriptor) callbacks_.resize(descriptor + 1);
  callbacks_[descriptor] = std::make_shared<Callback>(std::move(callback));
}

void EventLoop::set_write_interest(int descriptor, bool is_interested) {
  control_epoll(EPOLL_CTL_MOD, descriptor, is_interested ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void EventLoop::unwatch_descriptor(int descriptor) {
  epoll_ctl(epoll_.get_number(), EPOLL_CTL_DEL, descriptor, nullptr);
  callbacks_[descriptor].reset();
}

void EventLoop::post_task(Callback task) {
  bool was_empty = false;
  {
    const std::lock_guard lock(task_mutex_);
    was_empty = tasks_.empty();
    tasks_.push_back(std::move(task));
  }
  if (was_empty) eventfd_write(task_event_.get_number(), 1);
}

bool EventLoop::dispatch_events(TimePoint timeout, TimePoint now) {
  const bool may_block = timeout > now;
  if (may_block && timeout != armed_timeout_) arm_timer(timeout, now);

  std::array<epoll_event, 64> events;
  const int event_count = epoll_wait(epoll_.get_number(), events.data(), events.size(), may_block ? -1 : 0);
  wake_time_ = read_clock();
  for (int index = 0; index < event_count; ++index) {
    const int descriptor = events[index].data.fd;
    if (descriptor == timer_.get_number()) {
      armed_timeout_ = kNever;
    } else if (descriptor == task_event_.get_number()) {
      run_tasks();
    } else if (const std::shared_ptr<Callback> callback = callbacks_[descriptor]) {
      (*callback)();
    }
  }
  return event_count > 0;
}

void EventLoop::control_epoll(int operation, int descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get_number(), operation, descriptor, &event), "epoll_ctl");
}

// The interval is relative, so that read_clock may have an offset from the kernel's clock.
void EventLoop::arm_timer(TimePoint timeout, TimePoint now) {
  itimerspec setting{};
  if (timeout < kNever) {
    const Duration interval = timeout - now;
    setting.it_value = {.tv_sec = interval / 1s, .tv_nsec = (interval % 1s).count() * 1000};
  }
  timerfd_settime(timer_.get_number(), 0, &setting, nullptr);
  armed_timeout_ = timeout;
}

void EventLoop::run_tasks() {
  std::vector<Callback> tasks;
  {
    const std::lock_guard lock(task_mutex_);
    tasks.swap(tasks_);
  }
  for (const Callback& task : tasks) task();
}

}  // namespace kestrel
