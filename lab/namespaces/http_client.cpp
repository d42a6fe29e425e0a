#include "namespaces/http_client.hpp"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/vector_body.hpp>

#include "namespaces/sockets.hpp"

namespace kestrel::lab::namespaces {

namespace http = boost::beast::http;

struct HttpClient::Exchange {
  Bytes output;
  std::size_t written_size = 0;
  Bytes input;  // Not yet consumed by the parser.
  http::response_parser<http::vector_body<std::uint8_t>> parser;
  ResponseHandler handler;
};

HttpClient::HttpClient(Reactor& reactor, std::filesystem::path socket_path)
    : reactor_(reactor), socket_path_(std::move(socket_path)) {}

HttpClient::~HttpClient() = default;

void HttpClient::send_request(HttpRequest request, ResponseHandler handler) {
  KESTREL_CHECK(!exchange_);
  std::string header = fmt::format("{} {} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n", request.method,
                                   request.target, request.body.size());
  if (!request.idempotency_key.empty()) header += fmt::format("Idempotency-Key: {}\r\n", request.idempotency_key);
  header += "\r\n";

  exchange_ = std::make_unique<Exchange>();
  exchange_->output = std::move(request.body);
  exchange_->output.insert(exchange_->output.begin(), header.begin(), header.end());
  exchange_->handler = std::move(handler);
  exchange_->parser.eager(true);
  exchange_->parser.body_limit(std::numeric_limits<std::uint32_t>::max());
  if (!socket_.is_open()) {
    socket_ = connect_unix_socket(SOCK_STREAM | SOCK_NONBLOCK, socket_path_);
    if (socket_.is_open()) reactor_.watch_descriptor(socket_, kEdgeTriggeredEvents, [this] { continue_exchange(); });
  }
  reactor_.schedule_callback({}, [this] { continue_exchange(); });
}

void HttpClient::continue_exchange() {
  if (!exchange_) {
    // The server closed an idle connection.
    std::uint8_t byte = 0;
    if (recv(socket_.get_number(), &byte, 1, 0) == 0) socket_ = {};
    return;
  }
  write_request();
  const std::optional<HttpResponse> response = read_response();
  if (!response) return;
  const std::unique_ptr<Exchange> finished = std::move(exchange_);
  const bool is_reusable =
      response->status != 0 && finished->parser.keep_alive() && finished->written_size == finished->output.size();
  if (!is_reusable) socket_ = {};
  finished->handler(*response);
}

// A failed write is not an error here: the server may refuse a body early, and its response is still readable.
void HttpClient::write_request() {
  while (exchange_->written_size < exchange_->output.size()) {
    const ByteView remainder = ByteView(exchange_->output).subspan(exchange_->written_size);
    const ssize_t size = send(socket_.get_number(), remainder.data(), remainder.size(), MSG_NOSIGNAL);
    if (size <= 0) return;
    exchange_->written_size += size;
  }
}

std::optional<HttpResponse> HttpClient::read_response() {
  auto& [output, written_size, input, parser, handler] = *exchange_;
  while (!parser.is_done()) {
    std::array<std::uint8_t, 65536> buffer;
    const ssize_t size = recv(socket_.get_number(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EAGAIN) return std::nullopt;
    if (size <= 0) return HttpResponse{};
    input.insert(input.end(), buffer.begin(), buffer.begin() + size);
    boost::beast::error_code error;
    input.erase(input.begin(), input.begin() + parser.put(boost::asio::buffer(input), error));
    if (error && error != http::error::need_more) return HttpResponse{};
  }
  auto& message = parser.get();
  return HttpResponse{
      .status = message.result_int(),
      .message_id = std::string(message["Kestrel-Message-Id"]),
      .expired_count = std::strtoull(std::string(message["Kestrel-Expired-Count"]).c_str(), nullptr, 10),
      .is_possible_repeat = message["Kestrel-Possible-Repeat"] == "true",
      .body = std::move(message.body()),
  };
}

}  // namespace kestrel::lab::namespaces
