// Socket filters in classic BPF, which need no privilege.
#pragma once

#include <linux/filter.h>

#include <array>
#include <span>

#include "base/file_descriptor.hpp"

namespace kestrel {

constexpr sock_filter make_statement(std::uint16_t code, std::uint32_t operand) { return BPF_STMT(code, operand); }

// Skips `true_count` or `false_count` instructions.
constexpr sock_filter make_jump(std::uint16_t test, std::uint32_t operand, std::uint8_t true_count,
                                std::uint8_t false_count) {
  return {static_cast<std::uint16_t>(BPF_JMP | test), true_count, false_count, operand};
}

inline constexpr sock_filter kLoadPacketType = make_statement(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_PKTTYPE);

// Accepts the first `max_size` bytes of each packet of `packet_type`, such as PACKET_OUTGOING, and no other packet.
constexpr std::array<sock_filter, 4> make_packet_type_filter(std::uint32_t packet_type, std::uint32_t max_size) {
  return {kLoadPacketType, make_jump(BPF_JEQ, packet_type, 0, 1), make_statement(BPF_RET, max_size),
          make_statement(BPF_RET, 0)};
}

// Returns false and sets errno on failure.
inline bool attach_program(const FileDescriptor& socket, std::span<const sock_filter> program,
                           int option = SO_ATTACH_FILTER) {
  return socket.set_socket_option(
      SOL_SOCKET, option,
      sock_fprog{static_cast<std::uint16_t>(program.size()), const_cast<sock_filter*>(program.data())});
}

}  // namespace kestrel
