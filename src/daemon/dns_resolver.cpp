#include "daemon/dns_resolver.hpp"

#include <netdb.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <thread>
#include <utility>

#include "daemon/link_dns.hpp"
#include "platform/socket_address.hpp"

namespace kestrel {

std::vector<IpAddress> look_up_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* entries = nullptr;
  std::vector<IpAddress> addresses;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &entries) != 0) return addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    if (const auto endpoint = to_endpoint(entry->ai_addr)) addresses.push_back(endpoint->address);
  }
  freeaddrinfo(entries);
  return addresses;
}

struct DnsResolver::State {
  struct Host {
    std::vector<IpAddress> addresses;
    std::chrono::steady_clock::time_point lookup_time;
  };

  DnsResolverOptions options;
  std::mutex mutex;
  std::condition_variable condition;
  std::map<std::string, Host> hosts;
  std::vector<std::string> link_interfaces;
  bool is_stopping = false;
};

DnsResolver::DnsResolver(DnsResolverOptions options) : state_(std::make_shared<State>()) {
  state_->options = std::move(options);
}

DnsResolver::~DnsResolver() {
  const std::lock_guard lock(state_->mutex);
  state_->is_stopping = true;
  state_->condition.notify_one();
}

void DnsResolver::set_hosts(const std::set<std::string>& hosts, std::vector<std::string> link_interfaces) {
  const std::lock_guard lock(state_->mutex);
  state_->link_interfaces = std::move(link_interfaces);
  std::erase_if(state_->hosts, [&](const auto& entry) { return !hosts.contains(entry.first); });
  for (const std::string& host : hosts) state_->hosts[host].lookup_time = {};
  state_->condition.notify_one();
  // The thread is detached, because getaddrinfo cannot be interrupted.
  if (!hosts.empty() && !std::exchange(has_thread_, true)) {
    std::thread([state = state_] { run_lookups(*state); }).detach();
  }
}

void DnsResolver::run_lookups(State& state) {
  std::unique_lock lock(state.mutex);
  while (!state.is_stopping) {
    const auto next =
        std::ranges::min_element(state.hosts, {}, [](const auto& entry) { return entry.second.lookup_time; });
    if (next == state.hosts.end()) {
      state.condition.wait(lock);
      continue;
    }
    if (const auto lookup_time = next->second.lookup_time; lookup_time > std::chrono::steady_clock::now()) {
      state.condition.wait_until(lock, lookup_time);
      continue;
    }

    const std::string name = next->first;
    const std::vector<std::string> interfaces = state.link_interfaces;
    lock.unlock();
    const std::vector<IpAddress> addresses =
        interfaces.empty() ? state.options.look_up(name) : look_up_host_on_links(name, interfaces);
    lock.lock();
    const auto entry = state.hosts.find(name);
    if (state.is_stopping || entry == state.hosts.end()) continue;

    State::Host& host = entry->second;
    host.lookup_time = std::chrono::steady_clock::now() +
                       (addresses.empty() ? state.options.retry_interval : state.options.refresh_interval);
    if (addresses.empty()) continue;
    // A server that rotates several addresses does not move the endpoint.
    std::vector<IpAddress> merged = host.addresses;
    std::erase_if(merged, [&](const IpAddress& address) { return std::ranges::count(addresses, address) == 0; });
    for (const IpAddress& address : addresses) {
      if (std::ranges::count(merged, address) == 0) merged.push_back(address);
    }
    if (merged != std::exchange(host.addresses, merged)) state.options.handle_addresses(name, merged);
  }
}

}  // namespace kestrel
