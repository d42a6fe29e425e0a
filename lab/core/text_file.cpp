#include "lab/text_file.hpp"

#include <cerrno>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace kestrel::lab {

Result<std::string> read_text_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return make_error("cannot read {}: {}", path, std::strerror(errno));
  if (!std::filesystem::is_regular_file(path)) return make_error("cannot read {}: not a regular file", path);
  std::ostringstream text;
  text << file.rdbuf();
  return text.str();
}

Result<> write_text_file(const std::string& path, std::string_view text) {
  std::ofstream file(path, std::ios::binary);
  if (!(file << text << std::flush)) return make_error("cannot write {}: {}", path, std::strerror(errno));
  return {};
}

}  // namespace kestrel::lab
