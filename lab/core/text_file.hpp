// Whole files as text.
#pragma once

#include <string>

#include "base/result.hpp"

namespace kestrel::lab {

Result<std::string> read_text_file(const std::string& path);
Result<> write_text_file(const std::string& path, std::string_view text);

}  // namespace kestrel::lab
