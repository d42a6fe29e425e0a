// Serial radios. Each radio buffers the bytes that its host writes, and sends them in air packets on a channel. A
// full-duplex pair has one channel for each direction; half-duplex and multipoint radios take turns on one.
#include <algorithm>
#include <deque>
#include <utility>

#include "lab/medium.hpp"

namespace kestrel::lab {
namespace {

// A MAVLink 1 RADIO_STATUS message, as SiK radios insert into the received stream.
Bytes make_radio_status(std::uint8_t sequence, std::uint8_t free_buffer_percent) {
  constexpr std::uint8_t kMessageId = 109;
  constexpr std::uint8_t kCrcExtra = 185;
  Bytes frame = {0xfe, 9, sequence, '3', 'D', kMessageId, 0, 0, 0, 0, 180, 175, free_buffer_percent, 40, 42, kCrcExtra};
  std::uint16_t crc = 0xffff;  // CRC-16/MCRF4XX.
  for (const std::uint8_t byte : ByteView(frame).subspan(1)) {
    crc ^= byte;
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ ((crc & 1) != 0 ? 0x8408 : 0);
  }
  frame.back() = static_cast<std::uint8_t>(crc);
  frame.push_back(crc >> 8);
  return frame;
}

class SerialMedium final : public Medium {
 public:
  explicit SerialMedium(const MediumContext& context) : Medium(context), origin_time_(context.queue.get_time()) {
    if (spec_.is_multipoint) {
      std::vector<Radio*> radios;
      for (const NodeIndex node : spec_.members) radios.push_back(&add_radio(node, node));
      if (radios.size() > 1) connect_radios(radios);
    } else {
      for (const NodeIndex node : spec_.members) {
        if (node != spec_.hub) connect_radios({&add_radio(spec_.hub, node), &add_radio(node, spec_.hub)});
      }
    }
    if (spec_.radio_status_hz > 0) schedule_radio_status(0);
  }

  void send_bytes(NodeIndex node, LinkIndex link, Bytes bytes) override {
    const LabTime now = context_.queue.get_time();
    statistics_.record_offer(now, bytes.size());
    Radio& radio = radios_.at({node, link});
    if (radio.channel == nullptr || context_.state.is_cut(node, Direction::kTx)) return;
    const std::size_t accepted_size = std::min(bytes.size(), spec_.buffer_bytes - radio.buffer.size());
    if (accepted_size < bytes.size()) statistics_.record_overflow(now);
    for (const std::uint8_t byte : ByteView(bytes).first(accepted_size)) radio.buffer.push_back({now, byte});
    start_air_packet(*radio.channel);
  }

 private:
  struct Channel;
  struct BufferedByte {
    LabTime write_time;
    std::uint8_t value;
  };
  struct Radio {
    NodeIndex node = 0;
    LinkIndex link = 0;
    Channel* channel = nullptr;
    std::vector<const Radio*> listeners;
    std::deque<BufferedByte> buffer;
  };
  struct Channel {
    std::vector<Radio*> senders;
    std::size_t next_sender_index = 0;
    bool is_busy = false;
    bool has_slot_timer = false;
    std::int64_t slot_index = -1;
    std::size_t yield_count = 0;  // How many radios have given up that slot.
  };

  Radio& add_radio(NodeIndex node, NodeIndex peer) {
    const LinkIndex link = *context_.topology.find_link(node, context_.index, peer);
    return radios_[{node, link}] = {node, link};
  }

  void connect_radios(const std::vector<Radio*>& radios) {
    for (Radio* radio : radios) {
      if (radio == radios.front() || spec_.count_senders() == 1) channels_.emplace_back();
      radio->channel = &channels_.back();
      radio->channel->senders.push_back(radio);
      std::ranges::remove_copy(radios, std::back_inserter(radio->listeners), radio);
    }
  }

  void update_transmitters(const EventSpec* /*event*/) override {
    for (Channel& channel : channels_) start_air_packet(channel);
  }

  void start_air_packet(Channel& channel) {
    if (channel.is_busy) return;
    if (spec_.slot > 0s) return start_slot_packet(channel);
    for (std::size_t attempt = 0; attempt < channel.senders.size(); ++attempt) {
      if (transmit_bytes(*channel.senders[channel.next_sender_index++ % channel.senders.size()], kEndOfTime)) return;
    }
  }

  // Each radio owns every n-th slot.
  void start_slot_packet(Channel& channel) {
    const LabTime now = context_.queue.get_time();
    const std::int64_t slot_index = (now - origin_time_) / spec_.slot;
    const LabTime slot_end_time = origin_time_ + spec_.slot * (slot_index + 1);
    const Duration max_airtime = std::max(slot_end_time - spec_.slot_gap - now, Duration{});
    if (spec_.yields_slots) {
      // In a slot that began with every buffer empty, all radios have yielded by now.
      if (std::exchange(channel.slot_index, slot_index) != slot_index) {
        channel.yield_count = now + spec_.slot == slot_end_time ? 0 : channel.senders.size();
      }
      if (channel.yield_count < channel.senders.size() && use_or_yield_slot(channel, max_airtime)) return;
    } else if (transmit_bytes(*channel.senders[slot_index % channel.senders.size()], max_airtime)) {
      return;
    }
    const auto has_bytes = [](const Radio* radio) { return !radio->buffer.empty(); };
    if (channel.has_slot_timer || std::ranges::none_of(channel.senders, has_bytes)) return;
    channel.has_slot_timer = true;
    context_.queue.schedule_event(slot_end_time, [this, &channel] {
      channel.has_slot_timer = false;
      start_air_packet(channel);
    });
  }

  // A radio with an empty buffer passes the rest of the slot on, with an air packet that has no data. Returns false if
  // the channel stays idle.
  bool use_or_yield_slot(Channel& channel, Duration max_airtime) {
    Radio& radio = *channel.senders[(channel.slot_index + channel.yield_count) % channel.senders.size()];
    if (!radio.buffer.empty()) return transmit_bytes(radio, max_airtime);
    const double airtime_us = static_cast<double>(spec_.air_overhead_bytes) / get_bytes_per_us(radio);
    if (!(airtime_us < static_cast<double>(max_airtime.count()))) return false;
    ++channel.yield_count;
    channel.is_busy = true;
    context_.queue.schedule_event(context_.queue.get_time() + Duration{std::llround(airtime_us)}, [this, &channel] {
      channel.is_busy = false;
      start_air_packet(channel);
    });
    return true;
  }

  [[nodiscard]] double get_bytes_per_us(const Radio& radio) const {
    return context_.state.merge_conditions(radio.node, radio.listeners[0]->node)[Condition::kRateKbit] / 8000;
  }

  // Returns false if the radio can send nothing within `max_airtime`.
  bool transmit_bytes(Radio& radio, Duration max_airtime) {
    if (radio.buffer.empty()) return false;
    const LabTime now = context_.queue.get_time();
    const double bytes_per_us = get_bytes_per_us(radio);
    const double max_size =
        static_cast<double>(max_airtime.count()) * bytes_per_us - static_cast<double>(spec_.air_overhead_bytes);
    const auto size = static_cast<std::size_t>(
        std::clamp(max_size, 0.0, static_cast<double>(std::min(radio.buffer.size(), spec_.air_packet_bytes))));
    if (size == 0) return false;
    statistics_.record_queue_wait(now, now - radio.buffer.front().write_time);
    AirPacket packet{.source = radio.node, .send_time = radio.buffer[size - 1].write_time, .bytes = Bytes(size)};
    for (std::uint8_t& byte : packet.bytes) {
      byte = radio.buffer.front().value;
      radio.buffer.pop_front();
    }
    radio.channel->is_busy = true;
    const Duration airtime{std::llround(static_cast<double>(size + spec_.air_overhead_bytes) / bytes_per_us)};
    context_.queue.schedule_event(now + airtime, [this, &radio, packet = std::move(packet)] {
      for (const Radio* listener : radio.listeners) propagate_packet(packet, *listener);
      radio.channel->is_busy = false;
      start_air_packet(*radio.channel);
    });
    return true;
  }

  void propagate_packet(AirPacket packet, const Radio& listener) {
    const Conditions conditions = context_.state.merge_conditions(packet.source, listener.node);
    const std::optional<LabTime> arrival_time = draw_arrival_time(packet.source, listener.node, conditions);
    if (!arrival_time) return;
    packet.destination = listener.node;
    packet.destination_link = listener.link;
    if (conditions[Condition::kBitErrorRate] > 0) flip_bits(packet.bytes, conditions[Condition::kBitErrorRate]);
    context_.queue.schedule_event(*arrival_time,
                                  [this, packet = std::move(packet)]() mutable { deliver_packet(std::move(packet)); });
  }

  void flip_bits(Bytes& bytes, double bit_error_rate) {
    // The floor of this exponential variable is the geometric number of intact bits before an error.
    const double mean_gap = -1 / std::log1p(-bit_error_rate);
    const double bit_count = 8 * static_cast<double>(bytes.size());
    for (double position = random_.draw_exponential(mean_gap); position < bit_count;) {
      const auto bit = static_cast<std::size_t>(position);
      bytes[bit / 8] ^= 1U << bit % 8;
      position = static_cast<double>(bit + 1) + random_.draw_exponential(mean_gap);
    }
  }

  void schedule_radio_status(std::uint8_t sequence) {
    const Duration interval = from_seconds((0.5 + random_.draw_uniform()) / spec_.radio_status_hz);
    context_.queue.schedule_event(context_.queue.get_time() + interval, [this, sequence] {
      for (const auto& [key, radio] : radios_) {
        if (context_.state.get_member(radio.node).is_unplugged) continue;
        const std::size_t free_percent = 100 - 100 * radio.buffer.size() / spec_.buffer_bytes;
        context_.output.deliver_link_bytes(radio.node, radio.link, make_radio_status(sequence, free_percent));
      }
      schedule_radio_status(sequence + 1);
    });
  }

  LabTime origin_time_;
  std::map<std::pair<NodeIndex, LinkIndex>, Radio> radios_;
  std::deque<Channel> channels_;
};

}  // namespace

std::unique_ptr<Medium> make_serial_medium(const MediumContext& context) {
  return std::make_unique<SerialMedium>(context);
}

}  // namespace kestrel::lab
