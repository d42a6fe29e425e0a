#include "bulk/payload_table.hpp"

#include <fmt/core.h>

#include "bulk/checksum.hpp"
#include "bulk/settings.hpp"

namespace kestrel {
namespace {

// A smaller chunk would waste over a quarter of a slot.
constexpr std::size_t kMinSlotChunkBytes = kSlotBytes / 4 * 3;

std::uint64_t make_chunk_key(std::uint64_t payload_key, std::uint64_t offset) {
  return payload_key * kMaxMessageBytes + offset;
}

std::uint64_t compute_slot_checksum(std::uint64_t key, std::uint64_t slot, std::uint64_t size) {
  return compute_checksum(key, std::array{slot, size});
}

// `column` is that of the slot, which the size and their checksum follow. Returns nothing for a chunk in its row.
std::optional<std::uint64_t> decode_slot(const Query& query, int column) {
  const std::uint64_t key = query.get_integer(0);
  const std::uint64_t slot = query.get_integer(column);
  const std::uint64_t size = query.get_integer(column + 1);
  if (size == 0) return std::nullopt;
  if (query.get_integer(column + 2) != compute_slot_checksum(key, slot, size)) {
    report_corruption(fmt::format("the slot of chunk {} has a wrong checksum", key));
  }
  return slot;
}

}  // namespace

void PayloadTable::write_payload(std::uint64_t payload_key, std::uint64_t offset, ByteView bytes) {
  for (std::size_t start = 0; start < bytes.size(); start += kMaxChunkBytes) {
    const ByteView part = bytes.subspan(start, std::min(kMaxChunkBytes, bytes.size() - start));
    const std::uint64_t key = make_chunk_key(payload_key, offset + start);
    Chunk chunk{key, compute_checksum(key, part), part.size()};
    if (part.size() >= kMinSlotChunkBytes) chunk.slot = slots_.write_slot(part);
    insert_chunk(chunk, part);
  }
}

void PayloadTable::read_payload(std::uint64_t payload_key, std::uint64_t offset, MutableByteView output) {
  std::array<std::uint8_t, kMaxChunkBytes> buffer;
  for (ByteWriter writer(output); writer.get_remaining_size() > 0;) {
    const std::uint64_t position = offset + writer.get_size();
    const Chunk chunk = read_chunk(payload_key, position, buffer);
    const ByteView rest = ByteView(buffer).first(chunk.size).subspan(make_chunk_key(payload_key, position) - chunk.key);
    writer.write_bytes(rest.first(std::min(rest.size(), writer.get_remaining_size())));
  }
}

void PayloadTable::delete_payload(std::uint64_t payload_key) {
  const std::uint64_t first_key = make_chunk_key(payload_key, 0);
  const std::uint64_t end_key = make_chunk_key(payload_key + 1, 0);
  for (Query query = database_.start_query(
           "SELECT key, slot, size, slot_checksum FROM chunks WHERE key >= ? AND key < ?", first_key, end_key);
       query.fetch_row();) {
    if (const auto slot = decode_slot(query, 1)) slots_.free_slot(*slot);
  }
  database_.execute_statement("DELETE FROM chunks WHERE key >= ? AND key < ?", first_key, end_key);
}

std::vector<PayloadTable::Chunk> PayloadTable::export_payload(std::uint64_t payload_key, std::uint64_t size) {
  std::vector<Chunk> chunks;
  std::array<std::uint8_t, kMaxChunkBytes> buffer;
  for (std::uint64_t offset = 0; offset < size; offset += chunks.back().size) {
    if (const auto hidden = hidden_chunks_.find(make_chunk_key(payload_key, offset)); hidden != hidden_chunks_.end()) {
      chunks.push_back(hidden->second);
      continue;
    }
    Chunk& chunk = chunks.emplace_back(read_chunk(payload_key, offset, buffer));
    if (!chunk.slot) chunk.bytes.assign(buffer.begin(), buffer.begin() + chunk.size);
  }
  return chunks;
}

void PayloadTable::import_payload(const std::vector<Chunk>& chunks) {
  for (const Chunk& chunk : chunks) {
    if (chunk.slot) slots_.claim_slot(*chunk.slot);
    insert_chunk(chunk, chunk.bytes);
  }
}

PayloadTable::Chunk PayloadTable::read_chunk(std::uint64_t payload_key, std::uint64_t offset, MutableByteView buffer) {
  const std::uint64_t position = make_chunk_key(payload_key, offset);
  Query query = database_.start_query("SELECT * FROM chunks WHERE key <= ? ORDER BY key DESC", position);
  const std::optional<Chunk> chunk = query.fetch_row() ? decode_chunk(query, buffer) : std::nullopt;
  if (chunk && position - chunk->key < chunk->size) return *chunk;
  report_corruption(fmt::format("payload {} is missing a chunk or has a wrong checksum", payload_key));
}

std::optional<PayloadTable::Chunk> PayloadTable::decode_chunk(const Query& query, MutableByteView buffer) {
  Chunk chunk{.key = query.get_integer(0), .checksum = query.get_integer(1), .slot = decode_slot(query, 3)};
  const ByteView row_bytes = query.get_blob(2);
  chunk.size = chunk.slot ? query.get_integer(4) : row_bytes.size();
  if (chunk.size == 0 || chunk.size > buffer.size()) return std::nullopt;
  const MutableByteView bytes = buffer.first(chunk.size);
  if (!chunk.slot) copy_bytes(row_bytes, bytes);
  const bool is_complete = !chunk.slot || slots_.read_slot(*chunk.slot, bytes);
  if (!is_complete || chunk.checksum != compute_checksum(chunk.key, bytes)) return std::nullopt;
  return chunk;
}

void PayloadTable::find_hidden_chunks() {
  std::array<std::uint8_t, kMaxChunkBytes> buffer;
  const auto examine_row = [&](const Query& row) {
    const std::uint64_t key = row.get_integer(0);
    Query lookup = database_.start_query("SELECT key, checksum FROM chunks WHERE key <= ? ORDER BY key DESC", key);
    if (lookup.fetch_row() && lookup.get_integer(0) == key && lookup.get_integer(1) == row.get_integer(1)) return;
    std::optional<Chunk> chunk = decode_chunk(row, buffer);
    if (!chunk) return;
    if (!chunk->slot) chunk->bytes.assign(buffer.begin(), buffer.begin() + chunk->size);
    hidden_chunks_[key] = std::move(*chunk);
  };
  try_reading([&] {
    for (Query query = database_.start_query("SELECT * FROM chunks"); query.fetch_row();) {
      try_reading([&] { examine_row(query); });
    }
  });
}

std::uint64_t PayloadTable::count_padding_chunks() {
  Query query =
      database_.start_query("SELECT max(key) FROM chunks WHERE key BETWEEN 0 AND ?", make_chunk_key(1, 0) - 1);
  return query.fetch_row() ? query.get_integer(0) : 0;
}

void PayloadTable::add_padding_chunk() {
  const std::uint64_t count = count_padding_chunks() + 1;
  database_.execute_statement("INSERT INTO chunks VALUES (?, 0, zeroblob(?), NULL, NULL, NULL)", count, kMaxChunkBytes);
  if (count_padding_chunks() != count) report_corruption("the padding chunks are out of order");
}

void PayloadTable::delete_padding_chunk() {
  const std::uint64_t count = count_padding_chunks();
  database_.execute_statement("DELETE FROM chunks WHERE key = ?", count);
  if (count_padding_chunks() >= count) report_corruption("the padding chunks are out of order");
}

void PayloadTable::insert_chunk(const Chunk& chunk, ByteView bytes) {
  if (chunk.slot) {
    database_.execute_statement("INSERT INTO chunks VALUES (?, ?, NULL, ?, ?, ?)", chunk.key, chunk.checksum,
                                *chunk.slot, chunk.size, compute_slot_checksum(chunk.key, *chunk.slot, chunk.size));
  } else {
    database_.execute_statement("INSERT INTO chunks VALUES (?, ?, ?, NULL, NULL, NULL)", chunk.key, chunk.checksum,
                                bytes);
  }
}

}  // namespace kestrel
