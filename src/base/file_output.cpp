#include "base/file_output.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <memory>

namespace kestrel {

Result<> write_file(const std::filesystem::path& path, std::string_view text, mode_t mode, ExistingFile existing_file) {
  const auto report_failure = [&] { return make_error("cannot write {:?}: {}", path.string(), std::strerror(errno)); };
  const auto directory = std::filesystem::absolute(path).parent_path();
  std::error_code directory_error;
  std::filesystem::create_directories(directory, directory_error);
  if (directory_error) return make_error("cannot create {:?}: {}", directory.string(), directory_error.message());
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return report_failure();
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fdopen(descriptor, "w"), std::fclose);
  const unsigned rename_flags = existing_file == ExistingFile::kFail ? RENAME_NOREPLACE : 0;
  if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() || std::fflush(file.get()) != 0 ||
      fchmod(descriptor, mode) != 0 || fsync(descriptor) != 0 ||
      renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(), rename_flags) != 0) {
    auto error = report_failure();
    unlink(temporary_path.c_str());
    return error;
  }
  const std::unique_ptr<FILE, int (*)(FILE*)> parent(std::fopen(directory.c_str(), "re"), std::fclose);
  if (!parent || fsync(fileno(parent.get())) != 0) return report_failure();
  return {};
}

}  // namespace kestrel
