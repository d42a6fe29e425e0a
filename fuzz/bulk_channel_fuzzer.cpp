// A faulty peer's bulk frames against a real store, which must go on serving its own node.
#include "bulk/core.hpp"
#include "bulk/frames.hpp"
#include "fuzz_target.hpp"
#include "storage/memory_volume.hpp"

namespace kestrel {
namespace {

constexpr PeerId kPeer{1};

std::uint64_t read_number(ByteReader& reader) {
  const std::uint8_t code = reader.read_byte();
  return code < 192 ? code % 6 : (std::uint64_t{1} << code % 64) - reader.read_byte() % 3;
}

// Braces evaluate their elements in order.
BulkFrame read_frame(ByteReader& reader, std::uint64_t local_epoch, Bytes& storage) {
  const auto number = [&] { return read_number(reader); };
  switch (reader.read_byte() % 13) {
    case 0:
      return HelloFrame{number()};
    case 1:
      return SyncEndFrame{};
    case 2:
      return SyncReplyFrame{number()};
    case 3:
      return EpochFrame{number(), number(), number(), number(), {number(), number()}, number() == 0 ? "t" : "s"};
    case 4:
      return ForgetFrame{number()};
    case 5:
      return SelectFrame{number()};
    case 6:
      return BeginFrame{
          number(), number(), number(), number(), {number(), number()}, number(), {number(), number(), number()}};
    case 7:
      storage.resize(number() % 4096);
      return DataFrame{number() % 2 == 0, storage};
    case 8:
      return SkipFrame{number()};
    case 9: {
      AckFrame ack{local_epoch + number() / 5, number(), number(), number()};
      if (const std::uint64_t first = number() % 8; first > 0) {
        ack.skipped_ranges.push_back({first, first + number() / 2});
      }
      ack.forgotten_sequence = number() / 4;
      return ack;
    }
    case 10:
      return CreditFrame{number(), number()};
    case 11:
      return ClockFrame{reader.read_byte() % 2 == 0, number()};
    default:
      return StartFrame{reader.read_byte(), reader.read_byte(), number()};
  }
}

}  // namespace

void run_input(ByteView input) {
  if (get_bulk_frame_size(input) == input.size()) decode_bulk_frame(input);

  MemoryVolume volume;
  SeededRandom random(1);
  BulkCore core({.max_bytes = 50'000'000}, {{kPeer, "faulty"}, {PeerId{2}, "other"}}, volume, random, {});
  ChannelHandler& channel = core.get_channel_handler();
  TimePoint now{1h};
  const StreamAddress address{"faulty", "s"};
  const auto post_message = [&](const StreamAddress& target) { return core.post_message(target, Bytes(300), "", now); };
  const std::uint64_t epoch = post_message(address).value().id.epoch;
  channel.handle_channel_open(kPeer, now);
  channel.handle_channel_state(kPeer, {.is_reachable = true}, now);

  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    const std::uint8_t action = reader.read_byte() % 16;
    Bytes bytes;
    Bytes storage;
    if (action < 10) append_bulk_frame(bytes, read_frame(reader, epoch, storage));
    if (action == 10) bytes = read_chunk(reader);
    if (!bytes.empty()) channel.write_channel_bytes(kPeer, bytes, now, now);
    if (action == 11) static_cast<void>(post_message(address));
    if (action == 12) {
      const auto message = core.read_inbox(address, now);
      if (message && *message) static_cast<void>(core.acknowledge_message(address, (*message)->id, now));
    }
    if (action == 13) now += 300s;
    if (action < 13) continue;
    now += 100ms;
    core.process_timeouts(now);
    bytes.resize(65536);
    channel.read_channel_bytes(kPeer, bytes, now);
  }
  core.process_timeouts(now + 1s);
  now += 1s;
  KESTREL_CHECK(core.list_streams("faulty", now) && post_message({"other", "s"}));
}

}  // namespace kestrel
