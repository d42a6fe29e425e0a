// Sends this node's summary to each watcher when it changes, and keeps those that peers send.
#pragma once

#include "fleet/document_sync.hpp"

namespace kestrel {

struct ReceivedSummary {
  NodeSummary summary;
  TimePoint receive_time;
};

class SummaryExchange {
 public:
  struct Watcher {
    std::string name;
    NodeSummary summary;
    bool has_free_path = false;  // A live path is neither serial nor metered.
  };

  explicit SummaryExchange(MessageSender send_message) : send_message_(std::move(send_message)) {}

  // `watchers` are all the connected ones. Any other peer starts anew when it is next listed.
  void publish_summaries(std::vector<Watcher> watchers, TimePoint now);
  // The peer may have restarted, so it gets the summary again.
  void reset_watcher(const std::string& peer) { sent_summaries_.erase(peer); }
  void handle_ack(const std::string& peer, const SummaryAck& ack);

  void handle_update(const std::string& peer, SummaryUpdate update, TimePoint now);
  [[nodiscard]] const std::map<std::string, ReceivedSummary>& get_summaries() const { return received_summaries_; }
  template <typename Predicate>
  void remove_summaries(Predicate is_removed) {
    std::erase_if(received_summaries_,
                  [&](const auto& entry) { return is_removed(entry.first, entry.second.summary); });
  }

 private:
  struct SentSummary {
    SummaryUpdate update;
    TimePoint send_time = kDistantPast;
    bool is_acknowledged = false;
    Backoff retry;
  };

  MessageSender send_message_;
  std::map<std::string, SentSummary> sent_summaries_;
  std::map<std::string, ReceivedSummary> received_summaries_;
};

}  // namespace kestrel
