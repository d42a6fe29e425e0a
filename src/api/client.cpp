#include "api/client.hpp"

#include <poll.h>

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace kestrel {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;
using Body = http::vector_body<std::uint8_t>;

constexpr std::size_t kMaxResponseSize = std::size_t{256} << 20;
constexpr std::size_t kReadSize = 65536;
// Holds the pipelined requests that the server has not read. The kernel limits it to net.core.wmem_max.
constexpr int kSendBufferSize = 1 << 20;

std::string_view suggest_remedy(ErrorCode error) {
  if (error == asio::error::access_denied) return "run this command with sudo, or as the daemon's user";
  if (error == asio::error::timed_out) return "check whether kestreld is paused or overloaded";
  return "start kestreld, or pass its control_socket with --socket";
}

}  // namespace

struct ApiClient::State {
  std::filesystem::path socket_path;
  asio::io_context context{1};
  asio::local::stream_protocol::socket socket{context};
  boost::beast::flat_buffer input;
  std::size_t pipelined_count = 0;  // Requests whose responses have not been read.
  bool has_lost_connection = false;

  void disconnect() {
    ErrorCode error;
    std::ignore = socket.close(error);
    input.clear();
    pipelined_count = 0;
  }

  // Runs one asynchronous operation until it completes or `deadline` passes. Throws its error.
  template <typename Operation>
  void run_operation(std::chrono::steady_clock::time_point deadline, Operation start_operation) {
    std::optional<ErrorCode> result;
    start_operation([&result](ErrorCode error, auto...) { result = error; });
    context.restart();
    context.run_until(deadline);
    if (!result) {
      disconnect();
      context.restart();
      context.run();
      result = asio::error::timed_out;
    }
    if (*result) throw boost::system::system_error(*result);
  }

  void write_request(HttpRequest request, std::chrono::steady_clock::time_point deadline) {
    // An idle connection is readable only if the server has closed it.
    if (pollfd descriptor{socket.native_handle(), POLLIN}; pipelined_count == 0 && poll(&descriptor, 1, 0) > 0) {
      disconnect();
    }
    if (!socket.is_open()) {
      const asio::local::stream_protocol::endpoint endpoint(socket_path.string());
      run_operation(deadline, [&](auto handler) { socket.async_connect(endpoint, handler); });
      socket.set_option(asio::socket_base::send_buffer_size(kSendBufferSize));
    }
    http::request<Body> message;
    message.method_string(request.method);
    message.target(request.target);
    message.set(http::field::host, "localhost");
    for (const auto& [name, value] : request.headers) message.set(name, value);
    message.body() = std::move(request.body);
    message.prepare_payload();
    run_operation(deadline, [&](auto handler) { http::async_write(socket, message, handler); });
  }

  HttpResponse read_response(bool has_body, std::chrono::steady_clock::time_point deadline) {
    http::response_parser<Body> parser;
    parser.body_limit(kMaxResponseSize);
    parser.skip(!has_body);
    input.reserve(kReadSize);
    run_operation(deadline, [&](auto handler) { http::async_read(socket, input, parser, handler); });
    if (!parser.keep_alive()) disconnect();
    http::response<Body> message = parser.release();
    HttpResponse response{static_cast<int>(message.result_int()), {}, std::move(message.body())};
    for (const auto& field : message) response.headers.emplace_back(field.name_string(), field.value());
    return response;
  }

  tl::unexpected<Error> handle_failure(ErrorCode error) {
    has_lost_connection = error == asio::error::connection_reset || error == asio::error::broken_pipe ||
                          error == http::error::end_of_stream || error == http::error::partial_message;
    disconnect();
    return make_error("no answer from the daemon at {:?}: {}; {}", socket_path.string(), error.message(),
                      suggest_remedy(error));
  }
};

ApiClient::ApiClient(std::filesystem::path socket_path) : state_(std::make_unique<State>()) {
  state_->socket_path = std::move(socket_path);
}

ApiClient::~ApiClient() = default;

Result<HttpResponse> ApiClient::send_request(HttpRequest request, Duration timeout) try {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (state_->pipelined_count > 0) {
    --state_->pipelined_count;
    if (HttpResponse response = state_->read_response(true, deadline); response.status / 100 != 2) return response;
  }
  const bool has_body = request.method != "HEAD";
  state_->write_request(std::move(request), deadline);
  return state_->read_response(has_body, deadline);
} catch (const boost::system::system_error& error) {
  return state_->handle_failure(error.code());
}

Result<> ApiClient::pipeline_post(std::string target, Bytes body) try {
  state_->write_request({"POST", std::move(target), {}, std::move(body)},
                        std::chrono::steady_clock::now() + kDefaultTimeout);
  ++state_->pipelined_count;
  return {};
} catch (const boost::system::system_error& error) {
  return state_->handle_failure(error.code());
}

bool ApiClient::has_lost_connection() const { return state_->has_lost_connection; }

Result<Json> ApiClient::request_json(std::string method, std::string target, Duration timeout) {
  return send_request({std::move(method), std::move(target)}, timeout).and_then(parse_json_response);
}

Result<Json> parse_json_response(const HttpResponse& response) {
  Json body = Json::parse(to_text(response.body), nullptr, false);
  if (!body.is_object()) return make_error("the daemon answered with status {} and no JSON object", response.status);
  if (response.status / 100 == 2) return body;
  return make_error("{}", body.value("error", fmt::format("the daemon answered with status {}", response.status)));
}

}  // namespace kestrel
