#include "base/file_output.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <memory>
#include <random>

namespace kestrel {
namespace {

Result<> report_failure(const std::filesystem::path& path) {
  return make_error("cannot write {:?}: {}", path.string(), std::strerror(errno));
}

}  // namespace

Result<> write_file(const std::filesystem::path& path, std::string_view text, mode_t mode, ExistingFile existing_file) {
  const auto directory = std::filesystem::absolute(path).parent_path();
  std::error_code directory_error;
  std::filesystem::create_directories(directory, directory_error);
  if (directory_error) return make_error("cannot create {:?}: {}", directory.string(), directory_error.message());
  const std::unique_ptr<FILE, int (*)(FILE*)> parent(std::fopen(directory.c_str(), "re"), std::fclose);
  if (!parent) return report_failure(path);
  return write_file_at(fileno(parent.get()), path, text, mode, existing_file);
}

Result<> write_file_at(int directory_descriptor, const std::filesystem::path& path, std::string_view text, mode_t mode,
                       ExistingFile existing_file) {
  const std::string name = path.filename();
  const std::string temporary_name = fmt::format("{}.{:08x}", name, std::random_device()());
  const int descriptor =
      openat(directory_descriptor, temporary_name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kPrivateFileMode);
  if (descriptor < 0) return report_failure(path);
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fdopen(descriptor, "w"), std::fclose);
  const unsigned rename_flags = existing_file == ExistingFile::kFail ? RENAME_NOREPLACE : 0;
  if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() || std::fflush(file.get()) != 0 ||
      fchmod(descriptor, mode) != 0 || fsync(descriptor) != 0 ||
      renameat2(directory_descriptor, temporary_name.c_str(), directory_descriptor, name.c_str(), rename_flags) != 0) {
    auto error = report_failure(path);
    unlinkat(directory_descriptor, temporary_name.c_str(), 0);
    return error;
  }
  return fsync(directory_descriptor) == 0 ? Result<>() : report_failure(path);
}

}  // namespace kestrel
