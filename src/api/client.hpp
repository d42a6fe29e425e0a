// A blocking client of the control socket.
#pragma once

#include <filesystem>

#include "api/json.hpp"
#include "base/result.hpp"
#include "base/time.hpp"

namespace kestrel {

// Connects on first use and keeps the connection. After a failure, the next request connects again. For one thread.
class ApiClient {
 public:
  static constexpr Duration kDefaultTimeout = 10s;

  explicit ApiClient(std::filesystem::path socket_path);
  ~ApiClient();

  // Fails only if no complete response arrives within `timeout`. The error says what to do.
  Result<HttpResponse> send_request(HttpRequest request, Duration timeout = kDefaultTimeout);

  // Does not wait for the response. The next send_request reads it, and if its status is not 2xx, returns it instead of
  // sending anything.
  Result<> pipeline_post(std::string target, Bytes body);

  // Also fails, with the server's message, on a status other than 2xx.
  Result<Json> request_json(std::string method, std::string target, Duration timeout = kDefaultTimeout);

  // Whether the last failure was the end of a connection that the daemon had accepted, as at its restart.
  [[nodiscard]] bool has_lost_connection() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Fails with the server's message on a status other than 2xx.
Result<Json> parse_json_response(const HttpResponse& response);

}  // namespace kestrel
