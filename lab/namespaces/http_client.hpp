// An asynchronous HTTP/1.1 client for a daemon's control socket.
#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.hpp"
#include "namespaces/reactor.hpp"

namespace kestrel::lab::namespaces {

struct HttpRequest {
  std::string_view method;
  std::string target;
  std::string idempotency_key;  // Empty for none.
  Bytes body;
};

struct HttpResponse {
  unsigned status = 0;  // 0 if the connection failed.
  std::string message_id;
  std::uint64_t expired_count = 0;
  bool is_possible_repeat = false;
  Bytes body;
};

// Connects on demand and keeps the connection. At most one request is outstanding.
class HttpClient {
 public:
  // May send the next request.
  using ResponseHandler = std::function<void(const HttpResponse&)>;

  HttpClient(Reactor& reactor, std::filesystem::path socket_path);
  ~HttpClient();

  // Calls `handler` once, and never before returning.
  void send_request(HttpRequest request, ResponseHandler handler);

 private:
  struct Exchange;

  void continue_exchange();
  void write_request();
  std::optional<HttpResponse> read_response();

  Reactor& reactor_;
  std::filesystem::path socket_path_;
  FileDescriptor socket_;
  std::unique_ptr<Exchange> exchange_;
};

}  // namespace kestrel::lab::namespaces
