#include "platform/command_filter.hpp"

#include <linux/if_packet.h>
#include <netinet/ip6.h>

#include "platform/packet_filter.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {
namespace {

using Program = std::vector<sock_filter>;

// Two programs of this size fit the smallest default of net.core.optmem_max, as they must while one replaces the other.
constexpr std::size_t kMaxProgramSize = 800;

// Indexes of the program's scratch memory. An address has three: IPv4, and the first and last 32 bits of IPv6.
constexpr std::uint32_t kProtocol = 0;
constexpr std::uint32_t kDscp = 1;
constexpr std::uint32_t kSourcePort = 2;
constexpr std::uint32_t kDestinationPort = 3;
constexpr std::uint32_t kSource = 4;
constexpr std::uint32_t kDestination = 7;
constexpr std::uint32_t kFieldCount = 10;

struct FieldRange {
  std::uint32_t field;
  std::uint32_t first;
  std::uint32_t last;
};

// Holds if any of its ranges does.
using Condition = std::vector<FieldRange>;

void append_program(Program& program, const Program& tail) { program.insert(program.end(), tail.begin(), tail.end()); }

sock_filter make_skip(std::size_t count) { return make_statement(BPF_JMP | BPF_JA, count); }

Program compile_field_load(std::uint16_t mode, std::uint32_t offset, std::uint32_t field) {
  return {make_statement(BPF_LD | mode, offset), make_statement(BPF_ST, field)};
}

// Fills the scratch memory from the packet's headers.
Program compile_parser() {
  Program ports = compile_field_load(BPF_H | BPF_IND, 0, kSourcePort);
  append_program(ports, compile_field_load(BPF_H | BPF_IND, 2, kDestinationPort));

  Program ipv6 = {make_statement(BPF_LD | BPF_H | BPF_ABS, 0), make_statement(BPF_ALU | BPF_RSH, 6),
                  make_statement(BPF_ALU | BPF_AND, 0x3f), make_statement(BPF_ST, kDscp),
                  make_statement(BPF_LDX | BPF_IMM, kIpv6HeaderSize)};
  for (const auto& [offset, field] : {std::pair{8U, kSource}, {24U, kDestination}}) {
    append_program(ipv6, compile_field_load(BPF_W | BPF_ABS, offset, field + 1));
    append_program(ipv6, compile_field_load(BPF_W | BPF_ABS, offset + 12, field + 2));
  }
  append_program(ipv6, compile_field_load(BPF_B | BPF_ABS, 6, kProtocol));
  // A fragment header names the protocol, and only the first fragment has ports.
  Program fragment = compile_field_load(BPF_B | BPF_ABS, kIpv6HeaderSize, kProtocol);
  append_program(fragment, {make_statement(BPF_LDX | BPF_IMM, kIpv6HeaderSize + sizeof(ip6_frag)),
                            make_statement(BPF_LD | BPF_H | BPF_ABS, kIpv6HeaderSize + 2),
                            make_jump(BPF_JSET, 0xfff8, ports.size(), 0)});
  ipv6.push_back(make_jump(BPF_JEQ, IPPROTO_FRAGMENT, 0, fragment.size()));
  append_program(ipv6, fragment);

  Program ipv4 = {make_statement(BPF_LD | BPF_B | BPF_ABS, 1), make_statement(BPF_ALU | BPF_RSH, 2),
                  make_statement(BPF_ST, kDscp), make_statement(BPF_LDX | BPF_B | BPF_MSH, 0)};
  append_program(ipv4, compile_field_load(BPF_B | BPF_ABS, 9, kProtocol));
  append_program(ipv4, compile_field_load(BPF_W | BPF_ABS, 12, kSource));
  append_program(ipv4, compile_field_load(BPF_W | BPF_ABS, 16, kDestination));
  // A fragment after the first has no ports.
  append_program(ipv4, {make_statement(BPF_LD | BPF_H | BPF_ABS, 6),
                        make_jump(BPF_JSET, 0x1fff, ipv6.size() + ports.size(), ipv6.size())});

  Program program = {kLoadPacketType, make_jump(BPF_JEQ, PACKET_OUTGOING, 1, 0), make_statement(BPF_RET, 0),
                     make_statement(BPF_LD | BPF_IMM, 0)};
  for (std::uint32_t field = 0; field < kFieldCount; ++field) program.push_back(make_statement(BPF_ST, field));
  append_program(program, {make_statement(BPF_LD | BPF_B | BPF_ABS, 0), make_jump(BPF_JGE, 0x60, ipv4.size(), 0)});
  for (const Program* part : {&ipv4, &ipv6, &ports}) append_program(program, *part);
  return program;
}

FieldRange get_prefix_range(std::uint32_t field, const IpPrefix& prefix) {
  const bool uses_last_word = prefix.length > 96;
  const ByteView word = prefix.address.get_bytes().subspan(uses_last_word ? 12 : 0);
  const int length = uses_last_word ? prefix.length - 96 : std::min<int>(prefix.length, 32);
  const auto host_mask = static_cast<std::uint32_t>(std::uint64_t{UINT32_MAX} >> length);
  const auto value = static_cast<std::uint32_t>(ByteReader(word).read_integer(4));
  return {field + prefix.address.is_ipv6 + uses_last_word, value & ~host_mask, value | host_mask};
}

std::vector<Condition> list_conditions(const Rule& rule) {
  std::vector<Condition> conditions(6);
  if (rule.protocol) conditions[0].push_back({kProtocol, *rule.protocol, *rule.protocol});
  if (rule.dscp) conditions[1].push_back({kDscp, *rule.dscp, *rule.dscp});
  for (const PortRange& ports : rule.source_ports) conditions[2].push_back({kSourcePort, ports.first, ports.last});
  for (const PortRange& ports : rule.destination_ports) {
    conditions[3].push_back({kDestinationPort, ports.first, ports.last});
  }
  for (const IpPrefix& prefix : rule.sources) conditions[4].push_back(get_prefix_range(kSource, prefix));
  for (const IpPrefix& prefix : rule.destinations) conditions[5].push_back(get_prefix_range(kDestination, prefix));
  std::erase_if(conditions, [](const Condition& condition) { return condition.empty(); });
  return conditions;
}

// Returns from the program if the rule matches, and otherwise continues after it. It is built from its end.
Program compile_rule(const Rule& rule) {
  constexpr std::size_t kRangeSize = 4;
  Program program = {make_statement(BPF_RET, rule.traffic_class == TrafficClass::kCommand ? UINT32_MAX : 0)};
  for (const Condition& condition : list_conditions(rule)) {
    Program test;
    for (const FieldRange& range : condition) {
      const std::size_t later_size = condition.size() * kRangeSize - test.size() - kRangeSize;
      append_program(test, {make_statement(BPF_LD | BPF_MEM, range.field), make_jump(BPF_JGE, range.first, 0, 2),
                            make_jump(BPF_JGT, range.last, 1, 0), make_skip(later_size + 1)});
    }
    test.push_back(make_skip(program.size()));
    program.insert(program.begin(), test.begin(), test.end());
  }
  return program;
}

}  // namespace

CommandFilter::CommandFilter(std::span<const Rule> rules) : program_(compile_parser()) {
  for (const Rule& rule : rules) {
    const Program code = compile_rule(rule);
    // Half of the program is reserved for command rules.
    const std::size_t max_size = rule.traffic_class == TrafficClass::kCommand ? kMaxProgramSize : kMaxProgramSize / 2;
    if (program_.size() + code.size() < max_size) append_program(program_, code);
  }
  program_.push_back(make_statement(BPF_RET, 0));
}

// Interprets the instructions that the constructor emits.
bool CommandFilter::accepts_packet(ByteView packet) const {
  std::array<std::uint32_t, kFieldCount> memory{};
  std::uint32_t value = 0;
  std::size_t header_size = 0;
  for (const sock_filter* instruction = program_.data();; ++instruction) {
    const std::uint32_t operand = instruction->k;
    const auto branch_if = [&](bool condition) { instruction += condition ? instruction->jt : instruction->jf; };
    // clang-format off
    switch (instruction->code) {
      case BPF_RET: return operand != 0;
      case BPF_ST: memory[operand] = value; break;
      case BPF_LD | BPF_MEM: value = memory[operand]; break;
      case BPF_LD | BPF_IMM: value = operand; break;
      case BPF_LDX | BPF_IMM: header_size = operand; break;
      case BPF_LDX | BPF_B | BPF_MSH: header_size = (packet[operand] & 0xfUL) * 4; break;
      case BPF_ALU | BPF_RSH: value >>= operand; break;
      case BPF_ALU | BPF_AND: value &= operand; break;
      case BPF_JMP | BPF_JA: instruction += operand; break;
      case BPF_JMP | BPF_JEQ: branch_if(value == operand); break;
      case BPF_JMP | BPF_JGE: branch_if(value >= operand); break;
      case BPF_JMP | BPF_JGT: branch_if(value > operand); break;
      case BPF_JMP | BPF_JSET: branch_if((value & operand) != 0); break;
      // clang-format on
      default: {
        if (operand == kLoadPacketType.k) {
          value = PACKET_OUTGOING;
          break;
        }
        const std::size_t offset = operand + (BPF_MODE(instruction->code) == BPF_IND ? header_size : 0);
        const std::size_t size = 4U >> (BPF_SIZE(instruction->code) / BPF_H);
        if (offset + size > packet.size()) return false;
        value = static_cast<std::uint32_t>(ByteReader(packet.subspan(offset)).read_integer(size));
      }
    }
  }
}

}  // namespace kestrel
