#include "files/api_transport.hpp"

#include <thread>

#include "api/bulk_routes.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

// The daemon has a connection's transport, and at most one request that waits for its state.
struct Session {
  void send_state() {
    const auto exchange = std::exchange(waiting_exchange, {}).lock();
    has_changed = exchange == nullptr;
    if (!exchange) return;
    const BulkResult<TransportState> state = transport->take_state();
    exchange->send_response(state ? HttpResponse{200, {}, encode_transport_state(*state)}
                                  : make_bulk_error_response(state.error()));
  }

  std::string peer;
  std::unique_ptr<FileTransport> transport;
  std::weak_ptr<HttpExchange> waiting_exchange;
  bool has_changed = true;
};

Session& open_session(FileChannel& channel, const std::shared_ptr<TaskQueue>& task_queue, const RouteRequest& request) {
  std::any& state = request.exchange->get_connection_state();
  const auto* current = std::any_cast<std::shared_ptr<Session>>(&state);
  if (current != nullptr && (*current)->peer == request.get_text("peer")) return **current;
  const auto session = std::make_shared<Session>(Session{request.get_text("peer")});
  session->transport = channel.open_transport(
      session->peer,
      [task_queue, weak = std::weak_ptr(session)] {
        task_queue->post_task([weak] {
          if (const auto locked = weak.lock()) locked->send_state();
        });
      },
      true, decode_key(request.get_text("key")));
  state = session;
  return *session;
}

BulkError describe_absent_daemon(const Error& error) { return {BulkErrorCode::kUnavailable, error.message}; }

BulkErrorCode get_error_code(int http_status) {
  if (http_status == 408 || http_status == 429) return BulkErrorCode::kBacklogFull;
  return http_status / 100 == 4 ? BulkErrorCode::kInvalidArgument : BulkErrorCode::kUnavailable;
}

}  // namespace

void add_file_routes(FileChannel& channel, Router& router, const std::shared_ptr<TaskQueue>& task_queue) {
  router.add_route(
      "POST", "/v1/peers/{peer}/file-session?key",
      [&channel, task_queue](const RouteRequest& request) {
        const BulkResult<> result = open_session(channel, task_queue, request)
                                        .transport->post_request(std::move(request.exchange->get_request().body));
        request.exchange->send_response(result ? HttpResponse{204} : make_bulk_error_response(result.error()));
      },
      BodyUse::kAccepted);
  router.add_route(
      "GET", "/v1/peers/{peer}/file-session?key&timeout_ms&blocked_key",
      [&channel, task_queue](const RouteRequest& request) {
        const Duration timeout = request.get_milliseconds("timeout_ms", 0s, 0s);
        Session& session = open_session(channel, task_queue, request);
        session.transport->set_blocked_carrier(decode_key(request.get_text("blocked_key")).value_or(Key{}));
        session.waiting_exchange = request.exchange;
        if (session.has_changed || timeout == 0s) return session.send_state();
        request.exchange->set_timeout(timeout, [&session] { session.send_state(); });
      });
}

ApiTransport::ApiTransport(ApiClient& client, const std::string& peer)
    : client_(client), target_(fmt::format("/v1/peers/{}/file-session", encode_url_component(peer))) {}

BulkResult<> ApiTransport::post_request(Bytes payload) {
  return client_.pipeline_post(key_parameter_.empty() ? target_ : target_ + "?" + key_parameter_, std::move(payload))
      .map_error(describe_absent_daemon);
}

BulkResult<TransportState> ApiTransport::take_state() {
  return state_ ? *std::exchange(state_, std::nullopt) : fetch_state({});
}

void ApiTransport::wait_for_change(Duration timeout) {
  if (timeout <= Duration{}) return;
  if (state_) return std::this_thread::sleep_for(timeout);
  state_ = fetch_state(timeout);
}

BulkResult<TransportState> ApiTransport::fetch_state(Duration timeout) {
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  std::string target = fmt::format("{}?timeout_ms={}", target_, timeout_ms);
  if (!key_parameter_.empty()) target += "&" + key_parameter_;
  if (blocked_key_ != Key{}) target += "&blocked_key=" + encode_url_component(encode_key(blocked_key_));
  const Result<HttpResponse> response = client_.send_request({"GET", target}, timeout + ApiClient::kDefaultTimeout);
  if (!response) return tl::unexpected(describe_absent_daemon(response.error()));
  if (response->status / 100 != 2) {
    return tl::unexpected(BulkError{get_error_code(response->status), parse_json_response(*response).error().message});
  }
  Result<TransportState> state = decode_transport_state(response->body);
  if (!state) return tl::unexpected(BulkError{BulkErrorCode::kInvalidArgument, state.error().message});
  if (key_parameter_.empty()) key_parameter_ = "key=" + encode_url_component(encode_key(state->peer_key));
  return std::move(*state);
}

}  // namespace kestrel
