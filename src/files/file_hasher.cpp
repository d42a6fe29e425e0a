#include "files/file_hasher.hpp"

#include <fmt/format.h>

#include <charconv>

namespace kestrel {
namespace {

constexpr std::uint64_t kReadBytes = std::uint64_t{128} << 10;

}  // namespace

FileHash compute_hash(ByteView bytes) {
  FileHasher hasher;
  hasher.append_bytes(bytes);
  return hasher.finish_hash();
}

FileHash compute_file_hash(const FileDescriptor& file, std::uint64_t size, const std::stop_token& stop_token) {
  FileHasher hasher;
  hasher.read_prefix(file, size, stop_token);
  return hasher.finish_hash();
}

std::string format_hexadecimal(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

FileId parse_file_id(std::string_view text) {
  FileId id{};
  for (std::size_t index = 0; index < std::min(id.size(), text.size() / 2); ++index) {
    std::from_chars(text.data() + 2 * index, text.data() + 2 * index + 2, id[index], 16);
  }
  return id;
}

void FileHasher::read_prefix(const FileDescriptor& file, std::uint64_t size, const std::stop_token& stop_token) {
  for (Bytes buffer; size_ < size; append_bytes(buffer)) {
    if (stop_token.stop_requested()) throw OperationStopped();
    buffer.resize(std::min(size - size_, kReadBytes));
    if (!read_range(file, size_, buffer)) throw FileError(fmt::format("the file has fewer than {} bytes", size));
  }
}

ByteView FileHasher::get_new_bytes(std::uint64_t offset, ByteView bytes) const {
  KESTREL_CHECK(offset <= size_);
  return bytes.subspan(std::min<std::uint64_t>(size_ - offset, bytes.size()));
}

void FileHasher::append_bytes(ByteView bytes) {
  if (hash_) {
    KESTREL_CHECK(bytes.empty());
    return;
  }
  if (!context_) {
    context_.reset(EVP_MD_CTX_new());
    KESTREL_CHECK(context_ && EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1);
  }
  KESTREL_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  size_ += bytes.size();
}

const FileHash& FileHasher::finish_hash() {
  if (!hash_) {
    append_bytes({});
    KESTREL_CHECK(EVP_DigestFinal_ex(context_.get(), hash_.emplace().data(), nullptr) == 1);
    context_.reset();
  }
  return *hash_;
}

}  // namespace kestrel
