#include "api/node_routes.hpp"

#include <cmath>

#include "api/body_storage.hpp"
#include "api/event_log.hpp"
#include "api/snapshot.hpp"
#include "bulk/service.hpp"

namespace kestrel {
namespace {

constexpr Duration kBackendTimeout = 5s;
constexpr Duration kDefaultPingTimeout = 2s;
constexpr Duration kDefaultVideoRateInterval = 250ms;
constexpr Duration kMinVideoRateInterval = 20ms;
constexpr std::int64_t kMaxCount = 10'000'000'000'000;

std::optional<std::int64_t> get_count(const RouteRequest& request, std::string_view name) {
  const std::string text = request.get_text(name);
  const auto count = parse_integer<std::int64_t>(text, 0, kMaxCount);
  if (!count && !text.empty()) {
    throw RequestError{400, fmt::format("{} must be an integer from 0 to {}", name, kMaxCount)};
  }
  return count;
}

void respond_after(HttpExchange& exchange, Duration delay, int status, std::string message) {
  exchange.set_timeout(delay, [&exchange, status, message = std::move(message)] {
    exchange.send_response(make_error_response(status, message));
  });
}

void set_backend_timeout(HttpExchange& exchange) {
  respond_after(exchange, kBackendTimeout, 503, "the engine's thread did not answer");
}

HttpResponse make_unknown_peer_response(std::string_view name) {
  return make_error_response(404, fmt::format("no peer is named {:?}", name));
}

HttpResponse make_ping_failure_response(const PingRequest& ping, PingOutcome outcome) {
  if (outcome == PingOutcome::kUnknownPeer) return make_unknown_peer_response(ping.peer_name);
  if (outcome == PingOutcome::kUnknownLink) {
    return make_error_response(404, fmt::format("no link is named {:?}", ping.link_name));
  }
  return make_error_response(
      503, ping.link_name.empty() ? "the peer has no session" : "the peer has no session, or no path on this link");
}

// A class sends nothing on a link that it avoids, and that must not read as a dead link.
Result<TrafficClass> choose_ping_class(const PeerStatus& peer, const std::string& link_name,
                                       std::optional<std::size_t> class_index) {
  using enum TrafficClass;
  const std::vector candidates =
      class_index ? std::vector{static_cast<TrafficClass>(*class_index)} : std::vector{kCommand, kDefault, kPosition};
  std::string_view reason;
  for (const TrafficClass candidate : candidates) {
    for (const PathStatus& path : peer.paths) {
      if (path.link_name != link_name || path.state != PathState::kAlive) continue;
      if (path.avoidance_reasons[to_index(candidate)].empty()) return candidate;
      if (reason.empty()) reason = path.avoidance_reasons[to_index(candidate)];
    }
  }
  if (reason.empty()) return candidates.front();
  return make_error("the link is alive, but the class {} does not use it: {}",
                    kClassNames[to_index(candidates.front())], reason);
}

}  // namespace

void NodeRoutes::add_status_routes(Router& router) {
  router.add_route("GET", "/v1/status",
                   [this](const RouteRequest& request) { wait_for_snapshot(request, status_requests_); });
  router.add_route("GET", "/metrics",
                   [this](const RouteRequest& request) { wait_for_snapshot(request, metrics_requests_); });
  router.add_route("GET", "/v1/events?max_age_ms&limit", [this](const RouteRequest& request) {
    const std::optional<std::int64_t> max_age_ms = get_count(request, "max_age_ms");
    const std::string text =
        fleet_.get_event_log().format_events(max_age_ms ? read_event_time() - *max_age_ms * 1ms : EventTime::min(),
                                             get_count(request, "limit").value_or(kMaxCount));
    request.exchange->send_response(make_text_response(200, "application/json", text));
  });
}

void NodeRoutes::add_peer_routes(Router& router) {
  router.add_route("GET", "/v1/peers/{peer}", [this](const RouteRequest& request) {
    fetch_peer_status(request.exchange, request.get_text("peer"), [this](const auto& exchange, const PeerStatus& peer) {
      exchange->send_response(make_json_response(200, encode_peer({{}, fleet_.get_fleet_status()}, peer)));
    });
  });
  router.add_route("GET", "/v1/peers/{peer}/video-rate?interval_ms", [this](const RouteRequest& request) {
    send_video_rate(request.exchange, request.get_text("peer"),
                    request.get_milliseconds("interval_ms", kDefaultVideoRateInterval, kMinVideoRateInterval));
  });
  router.add_route("POST", "/v1/peers/{peer}/ping?class&link&timeout_ms",
                   [this](const RouteRequest& request) { start_ping(request); });
}

void NodeRoutes::wait_for_snapshot(const RouteRequest& request, WaitList& wait_list) {
  const auto position = wait_list.insert(wait_list.end(), request.exchange);
  request.exchange->add_cleanup([&wait_list, position] { wait_list.erase(position); });
  set_backend_timeout(*request.exchange);
  request_status();
}

void NodeRoutes::request_status() {
  if (std::exchange(is_status_requested_, true)) return;
  backend_.request_status(bind_to_server_thread([this](EngineStatus status) { handle_status(std::move(status)); }));
}

void NodeRoutes::handle_status(EngineStatus status) {
  is_status_requested_ = false;
  if (status_requests_.empty() && metrics_requests_.empty()) return;
  Snapshot snapshot(std::move(status), fleet_.get_fleet_status());
  if (bulk_) snapshot.bulk = bulk_->get_status();
  snapshot.daemon = fleet_.get_daemon_status();
  if (list_problems_) std::ranges::move(list_problems_(), std::back_inserter(snapshot.daemon.problems));
  snapshot.event_revision = fleet_.get_event_log().get_revision();
  snapshot.uptime = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time_);
  const auto answer_requests = [&](WaitList& wait_list, std::string_view content_type, auto format_snapshot) {
    std::shared_ptr<OutgoingResponse> response;
    for (WeakExchange& entry : wait_list) {
      const auto exchange = std::exchange(entry, {}).lock();
      if (!exchange) continue;
      if (!response) {
        response = std::make_shared<OutgoingResponse>(make_text_response(200, content_type, format_snapshot(snapshot)));
      }
      exchange->send_shared_response(response);
    }
  };
  answer_requests(status_requests_, "application/json", format_status_json);
  answer_requests(metrics_requests_, "text/plain; version=0.0.4; charset=utf-8", format_metrics);
}

void NodeRoutes::fetch_peer_status(
    const std::shared_ptr<HttpExchange>& exchange, const std::string& peer_name,
    std::function<void(const std::shared_ptr<HttpExchange>&, const PeerStatus&)> on_status) {
  set_backend_timeout(*exchange);
  backend_.request_peer_status(
      peer_name, bind_to_server_thread([weak = WeakExchange(exchange), peer_name,
                                        on_status = std::move(on_status)](const std::optional<PeerStatus>& peer) {
        if (!peer) return send_response(weak, make_unknown_peer_response(peer_name));
        if (const auto locked = weak.lock()) on_status(locked, *peer);
      }));
}

void NodeRoutes::send_video_rate(const std::shared_ptr<HttpExchange>& exchange, const std::string& peer_name,
                                 Duration interval) {
  const Task send_next = [this, weak = WeakExchange(exchange), peer_name, interval] {
    if (const auto locked = weak.lock()) send_video_rate(locked, peer_name, interval);
  };
  fetch_peer_status(exchange, peer_name, [send_next, interval](const auto& locked, const PeerStatus& peer) {
    const Json line = {{"connected", peer.is_connected},
                       {"usable_video_rate_kbit", std::llround(peer.usable_video_rate_kbit)}};
    locked->send_stream_text("application/x-ndjson", format_json(line) + "\n",
                             [weak = WeakExchange(locked), send_next, interval] {
                               if (const auto sent = weak.lock()) sent->set_timeout(interval, send_next);
                             });
  });
}

void NodeRoutes::start_ping(const RouteRequest& request) {
  const PingRequest ping{
      .request_id = ++last_ping_id_, .peer_name = request.get_text("peer"), .link_name = request.get_text("link")};
  const auto class_index = request.get_choice("class", std::span(kClassNames).first(to_index(TrafficClass::kBulk)));
  const Duration timeout = request.get_milliseconds("timeout_ms", kDefaultPingTimeout, 1ms);
  fetch_peer_status(request.exchange, ping.peer_name, [=, this](const auto& exchange, const PeerStatus& peer) {
    const Result<TrafficClass> traffic_class = choose_ping_class(peer, ping.link_name, class_index);
    if (!traffic_class) return exchange->send_response(make_error_response(503, traffic_class.error().message));
    send_ping(exchange, {ping.request_id, ping.peer_name, *traffic_class, ping.link_name}, timeout);
  });
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): the std::function owns the closure.

void NodeRoutes::send_ping(const std::shared_ptr<HttpExchange>& exchange, const PingRequest& ping, Duration timeout) {
  respond_after(*exchange, timeout, 504, fmt::format("no reply within {} ms", timeout / 1ms));
  pings_.emplace(ping.request_id, exchange);
  exchange->add_cleanup([this, id = ping.request_id] { pings_.erase(id); });
  backend_.request_ping(ping, bind_to_server_thread([ping, weak = WeakExchange(exchange)](PingOutcome outcome) {
                          if (outcome != PingOutcome::kSent) {
                            send_response(weak, make_ping_failure_response(ping, outcome));
                          }
                        }));
}

void NodeRoutes::handle_ping_reply(const PingReply& reply) {
  const auto entry = pings_.find(reply.request_id);
  if (entry == pings_.end()) return;
  send_response(entry->second,
                make_json_response(200, {{"round_trip_ms", static_cast<double>(reply.round_trip.count()) / 1000},
                                         {"link", reply.link_name}}));
}

}  // namespace kestrel
