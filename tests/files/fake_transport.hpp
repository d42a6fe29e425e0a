// Two ordered queues in place of the bulk stores, with a real FileReceiver behind them.
#pragma once

#include <deque>
#include <map>

#include "files/receiver.hpp"
#include "files/transport.hpp"

namespace kestrel {

class FakeTransport final : public FileTransport {
 public:
  BulkResult<MessageId> post_request(Bytes payload) override {
    std::uint64_t size = payload.size();
    for (const InboxMessage& request : requests) size += request.payload.size();
    if (size > max_queued_bytes) return tl::unexpected(BulkError{BulkErrorCode::kBacklogFull, "backlog"});
    if (post_error) return tl::unexpected(BulkError{*post_error, "post failed"});
    const MessageId id{1, ++post_count};
    states_[id] = RequestState::kPending;
    requests.push_back({id, std::move(payload)});
    return id;
  }

  BulkResult<RequestState> get_request_state(MessageId id) override { return states_.at(id); }

  BulkResult<> purge_requests() override {
    while (!requests.empty()) expire_request();
    return {};
  }

  BulkResult<std::optional<InboxMessage>> read_reply(Duration) override {
    if (read_error) return tl::unexpected(BulkError{*read_error, "read failed"});
    return replies.empty() ? std::nullopt : std::optional(replies.front());
  }

  BulkResult<> acknowledge_reply(MessageId) override {
    replies.pop_front();
    return {};
  }

  void expire_request() { remove_request(RequestState::kLost); }

  // Without `is_acknowledged` the request is delivered again, as after a crash of the receiver.
  void deliver_request(FileReceiver& receiver, bool is_acknowledged = true) {
    if (requests.empty()) return;
    const Bytes body = unpack_body(requests.front().payload).value();
    const FileRequest request = decode_request(body).value();
    const FileReply reply{request.id, peer_store_bytes, receiver.apply_records("drone", request.records)};
    replies.push_back({{}, pack_body(encode_reply(reply))});
    if (is_acknowledged) remove_request(RequestState::kAcknowledged);
  }

  std::deque<InboxMessage> requests;
  std::deque<InboxMessage> replies;
  std::uint64_t post_count = 0;
  std::uint64_t max_queued_bytes = UINT64_MAX;
  std::uint64_t peer_store_bytes = UINT64_MAX;
  std::optional<BulkErrorCode> post_error;
  std::optional<BulkErrorCode> read_error;

 private:
  void remove_request(RequestState state) {
    if (requests.empty()) return;
    states_[requests.front().id] = state;
    requests.pop_front();
  }

  std::map<MessageId, RequestState> states_;
};

}  // namespace kestrel
