#include "daemon/endpoint_file.hpp"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <sstream>

#include "base/file_output.hpp"
#include "config/text_file.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

// The changes of all shards within this time share one write.
constexpr Duration kWriteDelay = 500ms;
constexpr Duration kRetryDelay = 10s;

}  // namespace

std::string format_endpoint_file(std::span<const LearnedEndpoint> endpoints) {
  std::string text;
  for (const LearnedEndpoint& entry : endpoints) {
    text += fmt::format("{} {} {:d} {}\n", encode_key(entry.public_key), format_endpoint(entry.endpoint),
                        entry.is_on_alternate_port, entry.link_name);
  }
  return text;
}

std::vector<LearnedEndpoint> parse_endpoint_file(std::string_view text) {
  std::vector<LearnedEndpoint> endpoints;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string key_text;
    std::string endpoint_text;
    bool is_on_alternate_port = false;
    std::string link_name;
    std::getline((fields >> key_text >> endpoint_text >> is_on_alternate_port).ignore(), link_name);
    const std::optional<Key> key = decode_key(key_text);
    const std::optional<Endpoint> endpoint = parse_endpoint(endpoint_text);
    if (key && endpoint && !link_name.empty()) endpoints.push_back({*key, link_name, *endpoint, is_on_alternate_port});
  }
  return endpoints;
}

void EndpointFile::start(LoadHandler handle_load) {
  thread_ = std::thread([this, handle_load = std::move(handle_load)] {
    prctl(PR_SET_NAME, "endpoints");
    handle_load(parse_endpoint_file(read_text_file(path_).value_or("")));
    write_changes();
  });
}

void EndpointFile::stop() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void EndpointFile::update_endpoints(std::size_t shard, std::vector<LearnedEndpoint> endpoints) {
  const std::lock_guard lock(mutex_);
  if (endpoints_by_shard_[shard] == endpoints) return;
  endpoints_by_shard_[shard] = std::move(endpoints);
  has_change_ = true;
  condition_.notify_one();
}

// A failed write is repeated, and logged once.
void EndpointFile::write_changes() {
  bool has_failed = false;
  for (bool is_last_write = false; !is_last_write;) {
    std::vector<LearnedEndpoint> endpoints;
    {
      std::unique_lock lock(mutex_);
      condition_.wait(lock, [&] { return has_change_ || has_failed || is_stopping_; });
      is_last_write =
          condition_.wait_for(lock, has_failed ? kRetryDelay : kWriteDelay, [this] { return is_stopping_; });
      if (!std::exchange(has_change_, false) && !has_failed) return;
      for (const auto& [shard, entries] : endpoints_by_shard_) {
        std::ranges::copy(entries, std::back_inserter(endpoints));
      }
    }
    const Result<> result =
        write_file(path_, format_endpoint_file(endpoints), kPrivateFileMode, ExistingFile::kReplace);
    if (!std::exchange(has_failed, !result) && !result) {
      spdlog::warn("{}; after a restart, idle peers behind NAT will be unreachable until their next keepalive",
                   result.error().message);
    }
  }
}

}  // namespace kestrel
