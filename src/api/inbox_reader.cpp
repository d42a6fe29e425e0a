#include <algorithm>

#include "api/bulk_routes.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMinReservedSize = kMaxMessageBytes / 16;
constexpr Duration kBudgetCheckInterval = 1s;
// A response may delay other reads for this many checks.
constexpr int kMaxBudgetCheckCount = 3;

// A client must be able to tell an inbox that withholds its messages from an empty one.
HttpResponse make_empty_response(const BulkService& bulk, const std::string& peer) {
  const std::vector<BulkPeerStatus> peers = bulk.get_status().peers;
  const auto status = std::ranges::find(peers, peer, &BulkPeerStatus::name);
  if (status == peers.end() || !status->is_inbox_closed) return {204};
  return {204, {{"Kestrel-Inbox-Closed", "true"}}};
}

HttpResponse make_message_response(InboxMessage message) {
  HttpHeaders headers = {{"Content-Type", "application/octet-stream"},
                         {"Kestrel-Message-Id", format_message_id(message.id)}};
  if (message.expired_count > 0) headers.emplace_back("Kestrel-Expired-Count", std::to_string(message.expired_count));
  if (message.follows_gap) headers.emplace_back("Kestrel-Gap", "true");
  if (message.is_possible_repeat) headers.emplace_back("Kestrel-Possible-Repeat", "true");
  if (message.is_gap_unverified) headers.emplace_back("Kestrel-Gap-Unverified", "true");
  if (message.is_stream_start) headers.emplace_back("Kestrel-Stream-Start", "true");
  if (message.is_age_unverified) headers.emplace_back("Kestrel-Age-Unverified", "true");
  return {200, std::move(headers), std::move(message.payload)};
}

}  // namespace

struct InboxReader::Poll {
  std::weak_ptr<HttpExchange> exchange;
  StreamAddress address;
  InboxAccess access{};
  std::shared_ptr<MemoryBudget::Reservation> reservation;
  bool is_waiting = false;   // The stream was empty, and no read is in progress.
  bool is_notified = false;  // A message arrived during the read, which may have missed it.
  bool is_timed_out = false;
  std::optional<int> budget_check_count;  // Since its message was read.
};

void InboxReader::start_poll(const std::shared_ptr<HttpExchange>& exchange, const StreamAddress& address,
                             Duration timeout, InboxAccess access) {
  const auto poll = std::make_shared<Poll>(
      Poll{.exchange = exchange, .address = address, .access = access, .is_timed_out = timeout == 0s});
  exchange->add_cleanup([this, position = polls_.emplace(address, poll)] { polls_.erase(position); });
  exchange->set_timeout(timeout, [this, &state = *poll] {
    state.is_timed_out = true;
    if (state.is_waiting) send_response(state.exchange, make_empty_response(bulk_, state.address.peer));
  });
  start_read(poll);
}

void InboxReader::handle_readable_stream(const StreamAddress& address) {
  for (auto [entry, end] = polls_.equal_range(address); entry != end; ++entry) {
    entry->second->is_notified = true;
    if (entry->second->is_waiting) start_read(entry->second);
  }
}

void InboxReader::start_read(const std::shared_ptr<Poll>& poll) {
  poll->is_waiting = poll->is_notified = false;
  const std::weak_ptr<Poll> weak = poll;
  const WorkerPool::Job read_inbox = [this, weak, address = poll->address, access = poll->access,
                                      max_size = expected_size_]() -> Task {
    return [this, weak, result = bulk_.read_inbox(address, 0s, max_size, access)]() mutable {
      if (const auto locked = weak.lock()) finish_read(locked, std::move(result));
    };
  };
  poll->reservation = budget_.reserve_bytes(expected_size_, [this, weak_exchange = poll->exchange, read_inbox] {
    if (const auto exchange = weak_exchange.lock()) pool_.submit_job(*exchange, read_inbox);
  });
  schedule_budget_check();
}

void InboxReader::schedule_budget_check() {
  if (!budget_.has_waiting_reservation() || std::exchange(is_budget_check_scheduled_, true)) return;
  task_queue_->post_delayed_task(kBudgetCheckInterval, [this] {
    is_budget_check_scheduled_ = false;
    if (budget_.has_waiting_reservation()) close_unstored_responses();
    schedule_budget_check();
  });
}

// On a full disk, a slow client's response keeps its reservation. That client can read the message again.
void InboxReader::close_unstored_responses() {
  std::vector<std::weak_ptr<HttpExchange>> exchanges;  // The end of each removes it from `polls_`.
  for (const auto& [address, poll] : polls_) {
    if (poll->budget_check_count && ++*poll->budget_check_count >= kMaxBudgetCheckCount) {
      exchanges.push_back(poll->exchange);
    }
  }
  for (const std::weak_ptr<HttpExchange>& weak : exchanges) {
    if (const auto exchange = weak.lock()) exchange->cut_unstorable_response();
  }
}

void InboxReader::finish_read(const std::shared_ptr<Poll>& poll, BulkResult<std::optional<InboxMessage>> result) {
  if (!result && result.error().code == BulkErrorCode::kTooLarge) {
    expected_size_ = kMaxMessageBytes;
    poll->reservation.reset();
    return start_read(poll);
  }
  const bool has_message = result && *result;
  const std::size_t size = has_message ? (*result)->payload.size() : 0;
  expected_size_ = std::min(kMaxMessageBytes, std::max({size, expected_size_ / 8 * 7, kMinReservedSize}));
  if (has_message) {
    poll->budget_check_count = 0;
    return send_response(poll->exchange, make_message_response(std::move(**result)));
  }
  poll->reservation.reset();
  if (!result) return send_response(poll->exchange, make_bulk_error_response(result.error()));
  if (poll->is_timed_out) return send_response(poll->exchange, make_empty_response(bulk_, poll->address.peer));
  poll->is_waiting = true;
  if (poll->is_notified) start_read(poll);
}

}  // namespace kestrel
