#include "daemon/link_dns.hpp"

#include <poll.h>
#include <resolv.h>

#include <fstream>
#include <sstream>

#include "base/file_descriptor.hpp"
#include "daemon/dns_resolver.hpp"
#include "platform/clock.hpp"
#include "platform/socket_address.hpp"

namespace kestrel {
namespace {

constexpr std::uint16_t kDnsPort = 53;
constexpr Duration kQueryTimeout = 2s;  // Over two round trips of a satellite.
constexpr std::size_t kMaxMessageSize = 2048;

// The second file has the servers behind the local stub of systemd-resolved.
std::vector<Endpoint> list_name_servers() {
  std::vector<Endpoint> servers;
  for (const char* path : {"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"}) {
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      std::string key;
      std::string value;
      std::istringstream(line) >> key >> value;
      const std::optional<IpAddress> address = parse_address(value.substr(0, value.find('%')));
      const bool is_loopback = value.starts_with("127.") || value == "::1";
      if (key == "nameserver" && address && !is_loopback) servers.push_back({*address, kDnsPort});
    }
  }
  return servers;
}

Bytes make_query(const std::string& host, ns_type type) {
  Bytes query(NS_PACKETSZ);
  const int size = res_mkquery(ns_o_query, host.c_str(), ns_c_in, type, nullptr, 0, nullptr, query.data(), NS_PACKETSZ);
  query.resize(std::max(size, 0));
  return query;
}

// Returns false unless `reply` answers `query`.
bool read_addresses(ByteView query, ByteView reply, std::vector<IpAddress>& addresses) {
  ns_msg message{};
  if (reply.size() < query.size() || !std::ranges::equal(query.first(2), reply.first(2)) ||
      !std::ranges::equal(query.subspan(NS_HFIXEDSZ), reply.first(query.size()).subspan(NS_HFIXEDSZ)) ||
      ns_initparse(reply.data(), static_cast<int>(reply.size()), &message) < 0) {
    return false;
  }
  ns_rr record{};
  for (int index = 0; ns_parserr(&message, ns_s_an, index, &record) == 0; ++index) {
    if ((record.type == ns_t_a && record.rdlength == 4) || (record.type == ns_t_aaaa && record.rdlength == 16)) {
      addresses.push_back(IpAddress::from_bytes({record.rdata, record.rdlength}));
    }
  }
  return true;
}

}  // namespace

std::vector<IpAddress> query_name_servers(const std::string& host, const std::vector<Endpoint>& servers,
                                          const std::vector<std::string>& interfaces) {
  struct Exchange {
    FileDescriptor socket;
    std::vector<Bytes> unanswered_queries;
    std::vector<IpAddress> addresses;
  };
  std::vector<Exchange> exchanges;
  std::vector<pollfd> requests;
  for (const std::string& interface : interfaces) {
    for (const Endpoint& server : servers) {
      const SocketAddress address = to_socket_address(server);
      Exchange exchange{FileDescriptor(socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
                        {make_query(host, ns_t_a), make_query(host, ns_t_aaaa)}};
      const int descriptor = exchange.socket.get_number();
      if (descriptor < 0 || exchange.unanswered_queries.front().empty() ||
          setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, interface.data(), interface.size()) < 0 ||
          connect(descriptor, &address.generic, sizeof address) < 0) {
        continue;
      }
      for (const Bytes& query : exchange.unanswered_queries) send(descriptor, query.data(), query.size(), 0);
      requests.push_back({.fd = descriptor, .events = POLLIN});
      exchanges.push_back(std::move(exchange));
    }
  }
  for (const TimePoint end_time = read_clock() + kQueryTimeout; !requests.empty() && read_clock() < end_time;) {
    poll(requests.data(), requests.size(), static_cast<int>(std::max<Duration>(end_time - read_clock(), 1ms) / 1ms));
    for (Exchange& exchange : exchanges) {
      Bytes reply(kMaxMessageSize);
      reply.resize(std::max<ssize_t>(recv(exchange.socket.get_number(), reply.data(), reply.size(), 0), 0));
      std::erase_if(exchange.unanswered_queries,
                    [&](const Bytes& query) { return read_addresses(query, reply, exchange.addresses); });
      if (exchange.unanswered_queries.empty() && !exchange.addresses.empty()) return exchange.addresses;
    }
  }
  const auto partial = std::ranges::find_if(exchanges, [](const Exchange& other) { return !other.addresses.empty(); });
  return partial != exchanges.end() ? partial->addresses : std::vector<IpAddress>{};
}

std::vector<IpAddress> look_up_host_on_links(const std::string& host, const std::vector<std::string>& interfaces) {
  // The resolver's state belongs to this thread.
  if ((_res.options & RES_INIT) == 0) res_init();
  const int timeout_seconds = std::exchange(_res.retrans, 1);
  const int attempt_count = std::exchange(_res.retry, 1);
  const std::vector<IpAddress> addresses = look_up_host(host);
  _res.retrans = timeout_seconds;
  _res.retry = attempt_count;
  return addresses.empty() ? query_name_servers(host, list_name_servers(), interfaces) : addresses;
}

}  // namespace kestrel
