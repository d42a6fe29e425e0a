#include "namespaces/io_worker.hpp"

#include "namespaces/scheduling.hpp"

namespace kestrel::lab::namespaces {
namespace {

constexpr Duration kStopPollInterval = 50ms;

}  // namespace

IoWorker::IoWorker(Reactor& main_reactor, bool has_thread)
    : own_reactor_(has_thread ? std::make_unique<Reactor>() : nullptr),
      reactor_(has_thread ? *own_reactor_ : main_reactor),
      worker_queue_(main_reactor, reactor_),
      main_queue_(reactor_, main_reactor),
      send_queue_(reactor_, main_reactor) {}

void IoWorker::start_thread() {
  if (!own_reactor_) return;
  thread_ = std::async(std::launch::async, [this] {
    try {
      raise_thread_priority();
      while (!is_stopping_) {
        const Duration end_time = read_system_clock(CLOCK_MONOTONIC) + kStopPollInterval;
        while (reactor_.get_poll_time() < end_time) reactor_.poll_events(kStopPollInterval);
        cpu_time_ = read_system_clock(CLOCK_THREAD_CPUTIME_ID);
      }
    } catch (...) {
      has_failed_ = true;
      throw;
    }
  });
}

void IoWorker::stop_thread() {
  is_stopping_ = true;
  if (thread_.valid()) thread_.wait();
}

void IoWorker::check_thread() {
  if (has_failed_) thread_.get();
}

}  // namespace kestrel::lab::namespaces
