#include "platform/nftables_socket.hpp"

#include <libmnl/libmnl.h>
#include <net/if.h>
#include <netinet/in.h>
// The kernel's headers must follow those of the C library.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>

#include <algorithm>

#include "base/file_descriptor.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kBufferSize = 32768;
constexpr std::size_t kMaxElementsPerMessage = 512;  // Of at most 36 bytes each.
constexpr std::int32_t kInputPriority = -300;        // That of the `raw` table.
constexpr std::int32_t kOutputPriority = 300;
constexpr const char* kCounterName = "counted";
// The `nft` program's identifiers of the types ipv4_addr and ipv6_addr, with which it prints a set.
constexpr std::array<std::uint32_t, 2> kAddressTypes = {7, 8};

using Field = FilterRule::Field;
using Verdict = FilterRule::Verdict;

// The types of a batch's delimiters overlap with those of nftables.
nlmsghdr* begin_message(Bytes& buffer, std::uint16_t type, std::uint16_t flags, bool is_delimiter = false) {
  nlmsghdr* message = mnl_nlmsg_put_header(buffer.data());
  message->nlmsg_type = is_delimiter ? type : NFNL_SUBSYS_NFTABLES << 8 | type;
  message->nlmsg_flags = NLM_F_REQUEST | flags;
  const nfgenmsg header{.nfgen_family = NFPROTO_INET, .res_id = htons(is_delimiter ? NFNL_SUBSYS_NFTABLES : 0)};
  std::memcpy(mnl_nlmsg_put_extra_header(message, sizeof header), &header, sizeof header);
  return message;
}

bool has_address_field(const FilterRule& rule) {
  return rule.field == Field::kSource || rule.field == Field::kDestination;
}

std::string get_set_name(const std::string& name, bool is_ipv6) { return name + (is_ipv6 ? "6" : "4"); }

// Encodes one transaction that starts by removing the table `table_name`.
class BatchWriter {
 public:
  explicit BatchWriter(std::string table_name) : table_name_(std::move(table_name)) {
    message_ = begin_message(buffer_, NFNL_MSG_BATCH_BEGIN, 0, /*is_delimiter=*/true);
    add_table();  // The removal of a missing table would fail.
    begin_command(NFT_MSG_DELTABLE, 0);
  }

  void add_table() { begin_command(NFT_MSG_NEWTABLE, NLM_F_CREATE); }

  void add_chain(const std::string& name) {
    begin_command(NFT_MSG_NEWCHAIN, NLM_F_CREATE);
    put_string(NFTA_CHAIN_NAME, name);
    const bool is_input = name == FilterTable::kInputChain;
    const bool is_forward = name == FilterTable::kForwardChain;
    if (!is_input && !is_forward && name != FilterTable::kOutputChain) return;
    put_string(NFTA_CHAIN_TYPE, "filter");
    put_nested(NFTA_CHAIN_HOOK, [&] {
      put_integer(NFTA_HOOK_HOOKNUM,
                  is_input ? NF_INET_PRE_ROUTING : (is_forward ? NF_INET_FORWARD : NF_INET_POST_ROUTING));
      put_integer(NFTA_HOOK_PRIORITY, is_input ? kInputPriority : kOutputPriority);
    });
  }

  void add_set(const std::string& name, bool is_ipv6, const std::vector<IpAddress>& boundaries) {
    begin_command(NFT_MSG_NEWSET, NLM_F_CREATE);
    put_string(NFTA_SET_NAME, name);
    put_integer(NFTA_SET_ID, ++set_count_);
    put_integer(NFTA_SET_FLAGS, NFT_SET_INTERVAL);
    put_integer(NFTA_SET_KEY_TYPE, kAddressTypes[is_ipv6]);
    put_integer(NFTA_SET_KEY_LEN, is_ipv6 ? 16 : 4);
    for (std::size_t start = 0; start < boundaries.size(); start += kMaxElementsPerMessage) {
      begin_command(NFT_MSG_NEWSETELEM, NLM_F_CREATE);
      put_string(NFTA_SET_ELEM_LIST_SET, name);
      put_nested(NFTA_SET_ELEM_LIST_ELEMENTS, [&] {
        for (std::size_t index = start; index < std::min(start + kMaxElementsPerMessage, boundaries.size()); ++index) {
          put_nested(NFTA_LIST_ELEM, [&] {
            put_value(NFTA_SET_ELEM_KEY, boundaries[index].get_bytes());
            if (index % 2 == 1) put_integer(NFTA_SET_ELEM_FLAGS, NFT_SET_ELEM_INTERVAL_END);
          });
        }
      });
    }
  }

  // A counter within a rule would change the rule's dump, which is_table_unchanged compares.
  void add_counter() {
    begin_command(NFT_MSG_NEWOBJ, NLM_F_CREATE);
    put_string(NFTA_OBJ_NAME, kCounterName);
    put_integer(NFTA_OBJ_TYPE, NFT_OBJECT_COUNTER);
    put_nested(NFTA_OBJ_DATA, [] {});
    has_counter_ = true;
  }

  // `is_ipv6` matters only to a rule that matches an address.
  void add_rule(const std::string& chain, const FilterRule& rule, bool is_ipv6) {
    begin_command(NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND);
    put_string(NFTA_RULE_CHAIN, chain);
    put_nested(NFTA_RULE_EXPRESSIONS, [&] {
      if (has_address_field(rule)) {
        put_address_match(rule, is_ipv6);
      } else if (rule.field == Field::kInputInterface || rule.field == Field::kOutputInterface) {
        Bytes name(rule.value.begin(), rule.value.end());
        name.resize(IFNAMSIZ);
        put_metadata_match(rule.field == Field::kInputInterface ? NFT_META_IIFNAME : NFT_META_OIFNAME, name);
      } else if (rule.field == Field::kIcmpv6Type) {
        put_metadata_match(NFT_META_L4PROTO, Bytes{IPPROTO_ICMPV6});
        put_payload_load(NFT_PAYLOAD_TRANSPORT_HEADER, 0, 1);
        put_comparison(Bytes{static_cast<std::uint8_t>(rule.port)});
      } else if (rule.field == Field::kForeignSource) {
        put_route_match(NFTA_FIB_F_SADDR | NFTA_FIB_F_OIF, NFT_FIB_RESULT_ADDRTYPE, NFT_CMP_NEQ, RTN_LOCAL);
      } else if (rule.field == Field::kForeignDestination) {
        put_route_match(NFTA_FIB_F_DADDR | NFTA_FIB_F_IIF, NFT_FIB_RESULT_ADDRTYPE, NFT_CMP_NEQ, RTN_LOCAL);
      } else if (rule.field == Field::kRemoteDestination) {
        put_metadata_match(NFT_META_NFPROTO, Bytes{NFPROTO_IPV4});
        put_route_match(NFTA_FIB_F_DADDR, NFT_FIB_RESULT_ADDRTYPE, NFT_CMP_EQ, RTN_UNICAST);
      } else if (rule.field == Field::kUnroutedSource) {
        put_route_match(NFTA_FIB_F_SADDR | NFTA_FIB_F_IIF, NFT_FIB_RESULT_OIF, NFT_CMP_EQ, 0);
      } else if (rule.field != Field::kAny) {
        put_metadata_match(NFT_META_L4PROTO, Bytes{IPPROTO_UDP});
        put_payload_load(NFT_PAYLOAD_TRANSPORT_HEADER, rule.field == Field::kUdpSourcePort ? 0 : 2, 2);
        put_comparison(Bytes{static_cast<std::uint8_t>(rule.port >> 8), static_cast<std::uint8_t>(rule.port)});
      }
      if (rule.is_counted && has_counter_) {
        put_expression("objref", [&] {
          put_integer(NFTA_OBJREF_IMM_TYPE, NFT_OBJECT_COUNTER);
          put_string(NFTA_OBJREF_IMM_NAME, kCounterName);
        });
      }
      put_verdict(rule);
    });
  }

  Bytes finish_batch() {
    message_->nlmsg_flags |= NLM_F_ACK;
    end_message();
    message_ = begin_message(buffer_, NFNL_MSG_BATCH_END, 0, /*is_delimiter=*/true);
    end_message();
    return std::move(batch_);
  }

 private:
  void end_message() { batch_.insert(batch_.end(), buffer_.begin(), buffer_.begin() + message_->nlmsg_len); }

  void begin_command(std::uint16_t type, std::uint16_t flags) {
    end_message();
    message_ = begin_message(buffer_, type, flags);
    put_string(NFTA_TABLE_NAME, table_name_);  // Every command has the table's name as this attribute.
  }

  void put_string(std::uint16_t type, const std::string& text) { mnl_attr_put_strz(message_, type, text.c_str()); }
  void put_integer(std::uint16_t type, std::uint32_t value) { mnl_attr_put_u32(message_, type, htonl(value)); }

  template <typename Function>
  void put_nested(std::uint16_t type, const Function& put_contents) {
    nlattr* attribute = mnl_attr_nest_start(message_, type);
    put_contents();
    mnl_attr_nest_end(message_, attribute);
  }

  void put_value(std::uint16_t type, ByteView value) {
    put_nested(type, [&] { mnl_attr_put(message_, NFTA_DATA_VALUE, value.size(), value.data()); });
  }

  template <typename Function>
  void put_expression(const std::string& name, const Function& put_arguments) {
    put_nested(NFTA_LIST_ELEM, [&] {
      put_string(NFTA_EXPR_NAME, name);
      put_nested(NFTA_EXPR_DATA, put_arguments);
    });
  }

  void put_comparison(ByteView value, std::uint32_t operation = NFT_CMP_EQ) {
    put_expression("cmp", [&] {
      put_integer(NFTA_CMP_SREG, NFT_REG_1);
      put_integer(NFTA_CMP_OP, operation);
      put_value(NFTA_CMP_DATA, value);
    });
  }

  void put_metadata_match(std::uint32_t key, ByteView value) {
    put_expression("meta", [&] {
      put_integer(NFTA_META_KEY, key);
      put_integer(NFTA_META_DREG, NFT_REG_1);
    });
    put_comparison(value);
  }

  void put_route_match(std::uint32_t flags, std::uint32_t result, std::uint32_t operation, std::uint32_t value) {
    put_expression("fib", [&] {
      put_integer(NFTA_FIB_FLAGS, flags);
      put_integer(NFTA_FIB_RESULT, result);
      put_integer(NFTA_FIB_DREG, NFT_REG_1);
    });
    put_comparison({reinterpret_cast<const std::uint8_t*>(&value), sizeof value}, operation);
  }

  void put_payload_load(std::uint32_t header, std::uint32_t offset, std::uint32_t size) {
    put_expression("payload", [&] {
      put_integer(NFTA_PAYLOAD_DREG, NFT_REG_1);
      put_integer(NFTA_PAYLOAD_BASE, header);
      put_integer(NFTA_PAYLOAD_OFFSET, offset);
      put_integer(NFTA_PAYLOAD_LEN, size);
    });
  }

  void put_address_match(const FilterRule& rule, bool is_ipv6) {
    put_metadata_match(NFT_META_NFPROTO, Bytes{static_cast<std::uint8_t>(is_ipv6 ? NFPROTO_IPV6 : NFPROTO_IPV4)});
    const std::uint32_t size = is_ipv6 ? 16 : 4;
    const std::uint32_t source_offset = is_ipv6 ? 8 : 12;
    put_payload_load(NFT_PAYLOAD_NETWORK_HEADER, source_offset + (rule.field == Field::kSource ? 0 : size), size);
    put_expression("lookup", [&] {
      put_string(NFTA_LOOKUP_SET, get_set_name(rule.value, is_ipv6));
      put_integer(NFTA_LOOKUP_SREG, NFT_REG_1);
    });
  }

  void put_verdict(const FilterRule& rule) {
    const auto put_code = [&] {
      if (rule.verdict == Verdict::kGoToChain) {
        put_integer(NFTA_VERDICT_CODE, static_cast<std::uint32_t>(NFT_GOTO));
        put_string(NFTA_VERDICT_CHAIN, rule.target_chain);
      } else {
        put_integer(NFTA_VERDICT_CODE, rule.verdict == Verdict::kAccept ? NF_ACCEPT : NF_DROP);
      }
    };
    put_expression("immediate", [&] {
      put_integer(NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT);
      put_nested(NFTA_IMMEDIATE_DATA, [&] { put_nested(NFTA_DATA_VERDICT, put_code); });
    });
  }

  std::string table_name_;
  Bytes batch_;
  Bytes buffer_ = Bytes(kBufferSize);
  nlmsghdr* message_ = nullptr;  // In `buffer_`, and not yet in `batch_`.
  std::uint32_t set_count_ = 0;
  bool has_counter_ = false;
};

Bytes encode_table(const FilterTable& table, bool has_counter) {
  BatchWriter writer(table.name);
  writer.add_table();
  if (has_counter) writer.add_counter();
  for (const auto& [name, ranges] : table.sets) {
    for (const bool is_ipv6 : {false, true}) writer.add_set(get_set_name(name, is_ipv6), is_ipv6, ranges[is_ipv6]);
  }
  for (const auto& [name, rules] : table.chains) writer.add_chain(name);
  for (const auto& [name, rules] : table.chains) {
    for (const FilterRule& rule : rules) {
      writer.add_rule(name, rule, false);
      if (has_address_field(rule)) writer.add_rule(name, rule, true);
    }
  }
  return writer.finish_batch();
}

void discard_messages(int descriptor) {
  while (recv(descriptor, nullptr, 0, MSG_TRUNC) >= 0 || errno == ENOBUFS) {
  }
}

// Returns the attribute of `type` in `attributes`, or null.
const nlattr* find_attribute(const Bytes& attributes, std::uint16_t type) {
  const std::uint8_t* end = attributes.data() + attributes.size();
  for (const auto* attribute = reinterpret_cast<const nlattr*>(attributes.data());
       mnl_attr_ok(attribute, static_cast<int>(end - reinterpret_cast<const std::uint8_t*>(attribute)));
       attribute = mnl_attr_next(attribute)) {
    if (mnl_attr_get_type(attribute) == type) return attribute;
  }
  return nullptr;
}

std::string get_string_attribute(const Bytes& attributes, std::uint16_t type) {
  const nlattr* attribute = find_attribute(attributes, type);
  return attribute != nullptr ? mnl_attr_get_str(attribute) : "";
}

}  // namespace

Result<NftablesSocket> NftablesSocket::open_socket() {
  const auto open_netlink = [](unsigned groups) {
    // The kernel queues the replies to a request before the call that sends it returns.
    Socket socket(mnl_socket_open2(NETLINK_NETFILTER, SOCK_CLOEXEC | SOCK_NONBLOCK), mnl_socket_close);
    if (socket && mnl_socket_bind(socket.get(), groups, MNL_SOCKET_AUTOPID) < 0) socket.reset();
    return socket;
  };
  Socket requests = open_netlink(0);
  Socket notifications = open_netlink(1U << (NFNLGRP_NFTABLES - 1));
  if (!requests || !notifications) return make_system_error("cannot open a netfilter socket");
  return NftablesSocket(std::move(requests), std::move(notifications));
}

int NftablesSocket::get_descriptor() const { return mnl_socket_get_fd(notifications_.get()); }

void NftablesSocket::discard_notifications() { discard_messages(get_descriptor()); }

Result<> NftablesSocket::replace_table(const FilterTable& table) {
  written_table_.reset();
  const std::uint32_t generation = read_generation() + 1;
  // A kernel may be built without counters.
  if (!send_batch(encode_table(table, true)) && !send_batch(encode_table(table, false))) {
    return make_system_error("cannot write the nftables table {}", table.name);
  }
  Bytes contents = read_table_contents(table.name);
  // After another program's transaction, `contents` may not be those of `table`. Its notification causes a new attempt.
  if (read_generation() == generation) written_table_ = {table.name, std::move(contents), generation};
  return {};
}

Result<> NftablesSocket::remove_table(const std::string& name) {
  if (!send_batch(BatchWriter(name).finish_batch())) {
    return make_system_error("cannot remove the nftables table {}", name);
  }
  return {};
}

bool NftablesSocket::is_table_unchanged() {
  if (!written_table_) return false;
  const std::uint32_t generation = read_generation();
  if (generation != written_table_->generation &&
      read_table_contents(written_table_->name) != written_table_->contents) {
    return false;
  }
  written_table_->generation = generation;
  return true;
}

std::vector<std::string> NftablesSocket::list_table_names() {
  std::vector<std::string> names;
  for (const Bytes& table : query_entries(NFT_MSG_GETTABLE)) {
    names.push_back(get_string_attribute(table, NFTA_TABLE_NAME));
  }
  return names;
}

std::uint64_t NftablesSocket::take_packet_count(const std::string& table_name) {
  for (const Bytes& object : query_entries(NFT_MSG_GETOBJ_RESET, table_name)) {
    const nlattr* data = find_attribute(object, NFTA_OBJ_DATA);
    if (data == nullptr || get_string_attribute(object, NFTA_OBJ_NAME) != kCounterName) continue;
    const auto* start = static_cast<const std::uint8_t*>(mnl_attr_get_payload(data));
    const Bytes fields(start, start + mnl_attr_get_payload_len(data));
    if (const nlattr* count = find_attribute(fields, NFTA_COUNTER_PACKETS)) return be64toh(mnl_attr_get_u64(count));
  }
  return 0;
}

std::uint32_t NftablesSocket::read_generation() {
  const std::vector<Bytes> replies = query_entries(NFT_MSG_GETGEN);
  const nlattr* attribute = replies.empty() ? nullptr : find_attribute(replies.front(), NFTA_GEN_ID);
  return attribute != nullptr ? ntohl(mnl_attr_get_u32(attribute)) : 0;
}

Bytes NftablesSocket::read_table_contents(const std::string& name) {
  Bytes contents;
  const auto append_entry = [&](const Bytes& entry) { contents.insert(contents.end(), entry.begin(), entry.end()); };
  for (const std::uint16_t type : {NFT_MSG_GETTABLE, NFT_MSG_GETCHAIN, NFT_MSG_GETRULE, NFT_MSG_GETSET}) {
    for (const Bytes& entry : query_entries(type, name)) {
      if (get_string_attribute(entry, NFTA_TABLE_NAME) != name) continue;  // Some dumps list every table.
      append_entry(entry);
      if (type != NFT_MSG_GETSET) continue;
      std::ranges::for_each(query_entries(NFT_MSG_GETSETELEM, name, get_string_attribute(entry, NFTA_SET_NAME)),
                            append_entry);
    }
  }
  return contents;
}

bool NftablesSocket::send_batch(ByteView batch) {
  const int descriptor = mnl_socket_get_fd(requests_.get());
  discard_messages(descriptor);
  // A transaction is one datagram. In a user namespace only the first option is permitted.
  const int size = static_cast<int>(batch.size() + kBufferSize);
  for (const int option : {SO_SNDBUF, SO_SNDBUFFORCE}) setsockopt(descriptor, SOL_SOCKET, option, &size, sizeof size);
  if (mnl_socket_sendto(requests_.get(), batch.data(), batch.size()) < 0) return false;
  // Errors precede the acknowledgement of the last command.
  Bytes reply(2 * kBufferSize);
  const ssize_t reply_size = mnl_socket_recvfrom(requests_.get(), reply.data(), reply.size());
  return reply_size >= 0 && mnl_cb_run(reply.data(), reply_size, 0, 0, nullptr, nullptr) >= 0;
}

std::vector<Bytes> NftablesSocket::query_entries(std::uint16_t type, const std::string& table_name,
                                                 const std::string& set_name) {
  discard_messages(mnl_socket_get_fd(requests_.get()));
  std::vector<Bytes> entries;
  Bytes buffer(kBufferSize);
  nlmsghdr* request = begin_message(buffer, type, type == NFT_MSG_GETGEN ? NLM_F_ACK : NLM_F_DUMP);
  if (!table_name.empty()) mnl_attr_put_strz(request, NFTA_TABLE_NAME, table_name.c_str());
  if (!set_name.empty()) mnl_attr_put_strz(request, NFTA_SET_ELEM_LIST_SET, set_name.c_str());
  if (mnl_socket_sendto(requests_.get(), request, request->nlmsg_len) < 0) return entries;
  const auto add_entry = [](const nlmsghdr* message, void* list) {
    static_cast<std::vector<Bytes>*>(list)->emplace_back(
        static_cast<const std::uint8_t*>(mnl_nlmsg_get_payload_offset(message, sizeof(nfgenmsg))),
        static_cast<const std::uint8_t*>(mnl_nlmsg_get_payload_tail(message)));
    return MNL_CB_OK;
  };
  // A concurrent change ends a dump early, and causes a notification.
  for (int status = MNL_CB_OK; status > MNL_CB_STOP;) {
    const ssize_t size = mnl_socket_recvfrom(requests_.get(), buffer.data(), buffer.size());
    status = size < 0 ? MNL_CB_ERROR : mnl_cb_run(buffer.data(), size, 0, 0, add_entry, &entries);
  }
  return entries;
}

}  // namespace kestrel
