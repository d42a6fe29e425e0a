#include "bulk/commit_counter.hpp"

#include <fcntl.h>

#include <fstream>

#include "base/strings.hpp"
#include "bulk/checksum.hpp"

namespace kestrel {
namespace {

// A slot is a sequence number and a checksum, which also identifies its tag.
constexpr std::size_t kFieldBytes = sizeof(std::uint64_t);
using Slot = std::array<std::uint8_t, 2 * kFieldBytes>;
constexpr std::uint64_t kSlotCount = 65'536;
constexpr std::uint64_t kFirstSlotOffset = 4096;

std::uint64_t get_slot_offset(std::uint64_t tag) { return kFirstSlotOffset + tag % kSlotCount * sizeof(Slot); }

}  // namespace

CommitCounter::CommitCounter(std::filesystem::path path, std::string boot_id)
    : path_(std::move(path)), boot_id_(std::move(boot_id)) {}

std::optional<std::uint64_t> CommitCounter::load_number() const {
  std::ifstream file(path_);
  std::uint64_t number = 0;
  std::string boot_id;
  if (file >> number >> std::ws && std::getline(file, boot_id) && boot_id == boot_id_) return number;
  return std::nullopt;
}

void CommitCounter::save_number(std::uint64_t number) {
  write_bytes(0, to_bytes(fmt::format("{:020} {}\n", number, boot_id_)));
}

std::optional<std::uint64_t> CommitCounter::load_sent_sequence(std::uint64_t tag) const {
  const FileDescriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  Slot slot{};
  if (pread(file.get_number(), slot.data(), slot.size(), static_cast<off_t>(get_slot_offset(tag))) !=
      std::ssize(slot)) {
    return std::nullopt;
  }
  ByteReader reader(slot);
  const std::uint64_t sequence = reader.read_integer(kFieldBytes);
  if (reader.read_integer(kFieldBytes) != compute_slot_checksum(tag, sequence)) return std::nullopt;
  return sequence;
}

void CommitCounter::save_sent_sequence(std::uint64_t tag, std::uint64_t sequence) {
  Slot slot{};
  ByteWriter writer(slot);
  writer.write_integer(sequence, kFieldBytes);
  writer.write_integer(compute_slot_checksum(tag, sequence), kFieldBytes);
  write_bytes(get_slot_offset(tag), slot);
}

std::uint64_t CommitCounter::compute_slot_checksum(std::uint64_t tag, std::uint64_t sequence) const {
  return compute_content_hash(to_bytes(fmt::format("{} {} {}", tag, sequence, boot_id_)));
}

void CommitCounter::write_bytes(std::uint64_t offset, ByteView bytes) {
  if (path_.empty()) return;
  if (!file_.is_open()) {
    file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
  }
  if (pwrite(file_.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes)) return;
  // An outdated number would vouch for an old copy, or deny that a message was sent.
  unlink(path_.c_str());
  file_ = {};
}

}  // namespace kestrel
