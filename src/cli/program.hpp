// The `kestrel` program, with its streams as parameters.
#pragma once

#include <iosfwd>
#include <string>
#include <vector>

namespace kestrel {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;

struct Streams {
  std::istream& input;
  std::ostream& output;
  std::ostream& error;
  bool is_terminal = false;    // Of `output`.
  int output_descriptor = -1;  // To which `output` writes, if any.
};

// `arguments` excludes the program's name. Returns the exit status.
int run_program(std::vector<std::string> arguments, const Streams& streams);

}  // namespace kestrel
