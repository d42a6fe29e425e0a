// The SHA-256 of a file that is visited in pieces, which may repeat or skip ranges.
#pragma once

#include <stop_token>

#include "crypto/openssl.hpp"
#include "files/file_io.hpp"
#include "files/protocol.hpp"

namespace kestrel {

// Thrown when a stop is requested during a long read.
struct OperationStopped : std::exception {};

FileHash compute_hash(ByteView bytes);
// Of the first `size` bytes. Throws FileError or OperationStopped.
FileHash compute_file_hash(const FileDescriptor& file, std::uint64_t size, const std::stop_token& stop_token);
std::string format_hexadecimal(ByteView bytes);
// The inverse of format_hexadecimal. Missing and invalid digits give zeros.
FileId parse_file_id(std::string_view text);

class FileHasher {
 public:
  // The length of the prefix that has been hashed.
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

  // Extends the prefix to `size` from the file.
  void read_prefix(const FileDescriptor& file, std::uint64_t size, const std::stop_token& stop_token);
  // Returns the part of `bytes` that is past the prefix. `offset` must not exceed get_size().
  [[nodiscard]] ByteView get_new_bytes(std::uint64_t offset, ByteView bytes) const;
  void append_bytes(ByteView bytes);
  // Nothing can be appended afterwards.
  const FileHash& finish_hash();

 private:
  OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context_;
  std::uint64_t size_ = 0;
  std::optional<FileHash> hash_;
};

}  // namespace kestrel
