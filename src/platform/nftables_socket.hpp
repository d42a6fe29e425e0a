// Replaces and removes tables of the kernel's nftables, for IPv4 and IPv6 together. Requires CAP_NET_ADMIN.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/result.hpp"

struct mnl_socket;

namespace kestrel {

// The ascending addresses at which membership changes, for IPv4 and for IPv6. The first of each starts a range.
using AddressRanges = std::array<std::vector<IpAddress>, 2>;

// Applies `verdict` to the packets whose `field` matches `value`.
struct FilterRule {
  enum class Field : std::uint8_t {
    kAny,
    kInputInterface,  // `value` is an interface's name.
    kOutputInterface,
    kSource,  // `value` is a key of FilterTable::sets.
    kDestination,
    kUdpSourcePort,  // Matches `port`.
    kUdpDestinationPort,
    kIcmpv6Type,          // Matches `port`.
    kForeignSource,       // It is not an address of the output interface.
    kForeignDestination,  // It is not an address of the input interface.
    kRemoteDestination,   // It is an IPv4 unicast address of another host.
    kUnroutedSource,      // The route to it does not use the input interface.
  };
  enum class Verdict : std::uint8_t { kAccept, kDrop, kGoToChain };

  Field field = Field::kAny;
  std::string value;
  std::uint16_t port = 0;
  Verdict verdict = Verdict::kAccept;
  std::string target_chain;
  bool is_counted = false;  // In the table's one counter.

  bool operator==(const FilterRule&) const = default;
};

struct FilterTable {
  // The first two chains see every packet, before destination NAT and after source NAT. A packet that no rule matches
  // passes.
  static constexpr const char* kInputChain = "prerouting";
  static constexpr const char* kOutputChain = "postrouting";
  static constexpr const char* kForwardChain = "forward";

  std::string name;
  std::map<std::string, AddressRanges> sets;
  std::map<std::string, std::vector<FilterRule>> chains;

  bool operator==(const FilterTable&) const = default;
};

// A table outlives the process.
class NftablesSocket {
 public:
  static Result<NftablesSocket> open_socket();

  // Readable after any program has changed any table.
  [[nodiscard]] int get_descriptor() const;
  void discard_notifications();

  // Creates or replaces the table in one transaction, so every packet meets either the old or the new rules.
  Result<> replace_table(const FilterTable& table);
  // Removing a table that does not exist succeeds.
  Result<> remove_table(const std::string& name);

  // Whether the kernel still has the table that replace_table last wrote, with the same flags, chains, rules and sets.
  bool is_table_unchanged();
  std::vector<std::string> list_table_names();
  // Returns the packets that the table's counted rules have matched since the last call or replace_table.
  std::uint64_t take_packet_count(const std::string& table_name);

 private:
  using Socket = std::unique_ptr<mnl_socket, int (*)(mnl_socket*)>;

  struct WrittenTable {
    std::string name;
    Bytes contents;                // As read_table_contents returns them.
    std::uint32_t generation = 0;  // The last one at which the kernel is known to have had `contents`.
  };

  NftablesSocket(Socket requests, Socket notifications)
      : requests_(std::move(requests)), notifications_(std::move(notifications)) {}
  // Returns false and sets errno on failure.
  bool send_batch(ByteView batch);
  // Returns the attributes of each reply to a request of `type`. An empty name is omitted from the request.
  std::vector<Bytes> query_entries(std::uint16_t type, const std::string& table_name = "",
                                   const std::string& set_name = "");
  // The kernel increments the generation in each transaction of any program.
  std::uint32_t read_generation();
  // Returns everything that the kernel reports about the table `name`, as opaque bytes.
  Bytes read_table_contents(const std::string& name);

  Socket requests_;
  Socket notifications_;
  std::optional<WrittenTable> written_table_;
};

}  // namespace kestrel
