// Replaces and removes tables of the kernel's nftables, for IPv4 and IPv6 together. Requires CAP_NET_ADMIN.
#pragma once

#include <map>
#include <memory>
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

  // Whether the kernel still has the table that replace_table last wrote, with as many rules as `table`.
  bool has_table(const FilterTable& table);
  std::vector<std::string> list_table_names();

 private:
  using Socket = std::unique_ptr<mnl_socket, int (*)(mnl_socket*)>;

  // The kernel gives each new table a new handle.
  using TableId = std::pair<std::string, std::uint64_t>;

  NftablesSocket(Socket requests, Socket notifications)
      : requests_(std::move(requests)), notifications_(std::move(notifications)) {}
  // Returns false and sets errno on failure.
  bool send_batch(ByteView batch);
  // Returns the table of each entry that a dump of `type` lists. The handle is valid in a dump of tables.
  std::vector<TableId> dump_tables(std::uint16_t type);

  Socket requests_;
  Socket notifications_;
  TableId written_table_;
};

}  // namespace kestrel
