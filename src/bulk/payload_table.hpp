// The payloads of a store, in chunks. A large chunk is in the payload file, and a small one in its row. Every method
// throws StoreError if it fails.
#pragma once

#include <optional>

#include <map>

#include "bulk/slot_file.hpp"

namespace kestrel {

// A chunk of this size fills a slot almost exactly, and fits in one frame.
inline constexpr std::size_t kMaxChunkBytes = 32'000;

class PayloadTable {
 public:
  struct Chunk {
    std::uint64_t key = 0;
    std::uint64_t checksum = 0;
    std::uint64_t size = 0;
    std::optional<std::uint64_t> slot;
    Bytes bytes;  // Empty if the chunk has a slot.
  };

  PayloadTable(Database& database, Volume& volume, StoreAccess access)
      : database_(database), slots_(database, volume, access) {}

  SlotFile& get_slots() { return slots_; }

  void write_payload(std::uint64_t payload_key, std::uint64_t offset, ByteView bytes);
  // Fills `output`, after verifying the checksum of each chunk.
  void read_payload(std::uint64_t payload_key, std::uint64_t offset, MutableByteView output);
  void delete_payload(std::uint64_t payload_key);

  // These move a verified payload of `size` bytes to another database with the same payload file.
  std::vector<Chunk> export_payload(std::uint64_t payload_key, std::uint64_t size);
  void import_payload(const std::vector<Chunk>& chunks);
  // A damaged key misleads the lookups of its neighbors. This finds those in page order, for export_payload.
  void find_hidden_chunks();

  // Padding is chunks of kMaxChunkBytes under payload key 0. It holds pages for rows that must fit on a full disk.
  std::uint64_t count_padding_chunks();
  void add_padding_chunk();
  void delete_padding_chunk();

 private:
  // Returns the chunk that holds `offset`, without Chunk::bytes. Its verified bytes are at the start of `buffer`, which
  // must have kMaxChunkBytes.
  Chunk read_chunk(std::uint64_t payload_key, std::uint64_t offset, MutableByteView buffer);
  // As read_chunk, for the current row of `query`. Returns nothing if it is damaged.
  std::optional<Chunk> decode_chunk(const Query& query, MutableByteView buffer);
  void insert_chunk(const Chunk& chunk, ByteView bytes);

  Database& database_;
  SlotFile slots_;
  std::map<std::uint64_t, Chunk> hidden_chunks_;  // By key.
};

}  // namespace kestrel
