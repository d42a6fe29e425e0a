// What a subcommand gets from the program.
#pragma once

#include "api/client.hpp"
#include "cli/program.hpp"
#include "config/config.hpp"

namespace kestrel {

class CommandContext {
 public:
  explicit CommandContext(const Streams& program_streams) : streams(program_streams) {}

  // `socket_path`, or the default if that is empty.
  [[nodiscard]] std::filesystem::path get_socket_path() const;
  ApiClient& get_client();

  // `text` must have passed through escape_text wherever it came from a peer or a file.
  void print_text(std::string_view text) const;
  // Prints `value` on one line with --json, and otherwise `text` and a newline.
  void print_result(const Json& value, std::string_view text) const;

  // Follows https://no-color.org.
  [[nodiscard]] bool uses_color() const { return streams.is_terminal && !std::getenv("NO_COLOR"); }

  Streams streams;
  std::string socket_path;
  bool is_json = false;

 private:
  std::optional<ApiClient> client_;
};

}  // namespace kestrel
