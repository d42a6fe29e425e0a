// Two ordered queues in place of the channel, with a real FileReceiver behind them.
#pragma once

#include <algorithm>
#include <deque>

#include "files/receiver.hpp"
#include "files/transport.hpp"

namespace kestrel {

class FakeTransport final : public FileTransport {
 public:
  BulkResult<> post_request(Bytes payload) override {
    if (post_error) return tl::unexpected(BulkError{*post_error, "post failed"});
    ++post_count;
    requests.push_back(std::move(payload));
    return {};
  }

  BulkResult<TransportState> take_state() override {
    if (read_error) return tl::unexpected(BulkError{*read_error, "read failed"});
    return TransportState{std::exchange(replies, {}), requests.size(), 0, is_reachable, sent_bytes, {}, carrier_key};
  }

  void set_blocked_carrier(const Key& key) override { blocked_key = key; }

  [[nodiscard]] std::uint64_t get_channel_generation() const override { return channel_generation; }

  void deliver_request(FileReceiver& receiver, TimePoint now = read_clock()) {
    if (requests.empty()) return;
    const Bytes body = unpack_body(requests.front()).value();
    const FileRequest request = decode_request(body).value();
    if (std::ranges::all_of(request.records,
                            [](const FileRecord& record) { return record.type == RecordType::kQuery; })) {
      ++query_request_count;
    }
    const FileReply reply{request.id, peer_window_bytes, receiver.apply_records(sender_name, request.records, now),
                          receiver.get_inbox_id()};
    replies.push_back(pack_body(encode_reply(reply)));
    requests.pop_front();
  }

  std::string sender_name = "drone";
  Key carrier_key{};
  Key blocked_key{};
  std::deque<Bytes> requests;
  std::vector<Bytes> replies;
  std::uint64_t post_count = 0;
  std::uint64_t query_request_count = 0;  // Of the delivered requests that have only queries.
  std::uint64_t peer_window_bytes = std::uint64_t{16} << 20;
  std::uint64_t sent_bytes = 0;
  std::uint64_t channel_generation = 1;
  bool is_reachable = true;
  std::optional<BulkErrorCode> post_error;
  std::optional<BulkErrorCode> read_error;
};

}  // namespace kestrel
