// How much a FileSender may have unanswered, and how large its requests are. Sizes are before compression.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.hpp"
#include "files/protocol.hpp"

namespace kestrel {

// The window is what the receiver answered during the last kHistory, so a request takes at most about a second on any
// link, and little is sent twice after a loss.
class SendWindow {
 public:
  void record_reply(std::uint64_t request_size, std::uint64_t peer_window_bytes, TimePoint now) {
    history_.emplace_back(now, request_size);
    history_bytes_ += request_size;
    peer_window_bytes_ = std::max<std::uint64_t>(peer_window_bytes, kMinPeerWindowBytes);
  }

  // The receiver may have had no memory for the request.
  void record_loss() { peer_window_bytes_ = kMinPeerWindowBytes; }

  void discard_old_history(TimePoint now) {
    for (; !history_.empty() && history_.front().first + kHistory < now; history_.pop_front()) {
      history_bytes_ -= history_.front().second;
    }
  }

  [[nodiscard]] std::uint64_t get_window_bytes() const {
    return std::min(kInitialWindowBytes + history_bytes_, peer_window_bytes_);
  }

  [[nodiscard]] std::uint64_t get_request_bytes() const { return std::min(get_window_bytes() / 8, kMaxRequestBytes); }

  // How much may wait in the local daemon, where it only keeps the engine busy until the sender's next step.
  [[nodiscard]] std::uint64_t get_queue_bytes() const { return std::min(get_window_bytes() / 8, kMaxQueuedBytes); }

 private:
  static constexpr Duration kHistory = 8s;
  static constexpr std::uint64_t kInitialWindowBytes = std::uint64_t{512} << 10;

  std::uint64_t peer_window_bytes_ = kInitialWindowBytes;
  std::deque<std::pair<TimePoint, std::uint64_t>> history_;
  std::uint64_t history_bytes_ = 0;
};

}  // namespace kestrel
