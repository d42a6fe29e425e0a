#include "cli/context.hpp"

#include <ostream>

namespace kestrel {

std::filesystem::path CommandContext::get_socket_path() const {
  return socket_path.empty() ? kDefaultControlSocket : socket_path;
}

ApiClient& CommandContext::get_client() {
  if (!client_) client_.emplace(get_socket_path());
  return *client_;
}

void CommandContext::print_text(std::string_view text) const { streams.output << text << std::flush; }

void CommandContext::print_result(const Json& value, std::string_view text) const {
  streams.output << (is_json ? format_json(value) : std::string(text)) << '\n' << std::flush;
}

}  // namespace kestrel
