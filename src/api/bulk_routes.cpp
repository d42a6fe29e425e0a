#include "api/bulk_routes.hpp"

#include "api/event_log.hpp"

#include "api/snapshot.hpp"

namespace kestrel {
namespace {

using Operation = std::function<BulkResult<HttpResponse>(BulkService&)>;

constexpr std::array<std::string_view, 2> kMailboxNames = {"outbox", "inbox"};
constexpr std::array<std::string_view, 2> kBooleanNames = {"false", "true"};

int get_http_status(BulkErrorCode code) {
  switch (code) {
    case BulkErrorCode::kInvalidArgument:
      return 400;
    case BulkErrorCode::kUnknownPeer:
    case BulkErrorCode::kNotFound:
      return 404;
    case BulkErrorCode::kTooLarge:
      return 413;
    case BulkErrorCode::kKeyConflict:
      return 422;
    case BulkErrorCode::kBacklogFull:
      return 429;
    case BulkErrorCode::kStorageFull:
      return 507;
    case BulkErrorCode::kUnavailable:
      break;
  }
  return 503;
}

StreamAddress get_address(const RouteRequest& request) {
  return {request.get_text("peer"), request.get_text("stream")};
}

MessageId get_message_id(const RouteRequest& request) {
  const auto id = parse_message_id(request.get_text("id"));
  if (!id) throw RequestError{404, fmt::format("{:?} is not a message id", request.get_text("id"))};
  return *id;
}

MessageFilter get_filter(const RouteRequest& request, std::optional<MessageState> default_state) {
  MessageFilter filter{.peer = request.get_text("peer"), .stream = request.get_text("stream")};
  filter.mailbox = static_cast<Mailbox>(request.get_choice("mailbox", kMailboxNames).value_or(0));
  if (!request.get_text("id").empty()) filter.id = get_message_id(request);
  if (request.get_text("state") != "any") {
    const auto index = request.get_choice("state", kMessageStateNames);
    filter.state = index ? static_cast<MessageState>(*index) : default_state;
  }
  return filter;
}

Json encode_message(const MessageInfo& message) {
  return {{"id", format_message_id(message.id)},
          {"peer", message.address.peer},
          {"stream", message.address.stream},
          {"state", kMessageStateNames[to_index(message.state)]},
          {"size", message.size},
          {"acknowledged", message.is_acknowledged},
          {"may_have_arrived", message.may_have_arrived},
          {"damaged", message.is_damaged},
          {"remaining_lifetime_ms", message.remaining_lifetime / 1ms},
          {"lifetime_unverified", message.is_lifetime_unverified}};
}

HttpResponse make_count_response(std::uint64_t count) { return make_json_response(200, {{"count", count}}); }

Operation prepare_post(const RouteRequest& request) {
  HttpRequest& message = request.exchange->get_request();
  return [address = get_address(request), payload = std::move(message.body),
          key = std::string(find_header(message.headers, "Idempotency-Key").value_or(""))](BulkService& bulk) {
    return bulk.post_message(address, payload, key).map([](const PostReceipt& receipt) {
      return make_json_response(receipt.is_duplicate ? 200 : 201,
                                {{"id", format_message_id(receipt.id)}, {"backlog_bytes", receipt.backlog_bytes}});
    });
  };
}

Operation prepare_message_lookup(const RouteRequest& request) {
  return [address = get_address(request), id = get_message_id(request)](BulkService& bulk) {
    return bulk.get_message_info(address, id).map([](const MessageInfo& info) {
      return make_json_response(200, encode_message(info));
    });
  };
}

Operation prepare_acknowledgement(const RouteRequest& request) {
  return [address = get_address(request), id = get_message_id(request)](BulkService& bulk) {
    return bulk.acknowledge_message(address, id).map([] { return HttpResponse{204}; });
  };
}

Operation prepare_stream_list(const RouteRequest& request) {
  return [peer = request.get_text("peer")](BulkService& bulk) {
    return bulk.list_streams(peer).map([](const std::vector<BulkStreamStatus>& streams) {
      Json list = Json::array();
      for (const BulkStreamStatus& stream : streams) {
        list.push_back({{"peer", stream.peer}, {"stream", stream.stream}, {"usage", encode_bulk_usage(stream.usage)}});
      }
      return make_json_response(200, {{"streams", std::move(list)}});
    });
  };
}

// A cursor has the text form of a message id.
Operation prepare_message_list(const RouteRequest& request) {
  const std::string cursor_text = request.get_text("cursor");
  const auto cursor = cursor_text.empty() ? MessageId{} : parse_message_id(cursor_text);
  if (!cursor) throw RequestError{400, "cursor must be the next_cursor of the previous page"};
  return [filter = get_filter(request, std::nullopt), cursor](BulkService& bulk) {
    return bulk.list_messages(filter, {cursor->epoch, cursor->sequence}).map([](const MessagePage& page) {
      Json list = Json::array();
      for (const MessageInfo& message : page.messages) list.push_back(encode_message(message));
      const Json next = page.next ? Json(format_message_id({page.next->epoch_key, page.next->sequence})) : Json();
      return make_json_response(200, {{"messages", std::move(list)}, {"next_cursor", next}});
    });
  };
}

Operation prepare_retry(const RouteRequest& request) {
  return [filter = get_filter(request, MessageState::kExpired)](BulkService& bulk) {
    return bulk.retry_messages(filter).map(make_count_response);
  };
}

// Any purge of the whole outbox clears the count of lost messages. This one deletes nothing, because no outbox message
// is in the state kReceived.
MessageFilter get_lost_filter(const RouteRequest& request) {
  for (const char* name : {"mailbox", "peer", "stream", "id"}) {
    if (request.get_text(name).empty()) continue;
    throw RequestError{400, fmt::format("state=lost cannot be combined with {}", name)};
  }
  return {.mailbox = Mailbox::kOutbox, .state = MessageState::kReceived};
}

Operation prepare_purge(const RouteRequest& request) {
  const bool is_lost = request.get_text("state") == "lost";
  return [filter = is_lost ? get_lost_filter(request) : get_filter(request, MessageState::kExpired)](
             BulkService& bulk) { return bulk.purge_messages(filter).map(make_count_response); };
}

Operation prepare_redirect(const RouteRequest& request) {
  const std::string source = request.get_text("from");
  const std::string target = request.get_text("to");
  if (source.empty() || target.empty()) throw RequestError{400, "the parameters from and to are required"};
  return
      [source, target](BulkService& bulk) { return bulk.redirect_messages(source, target).map(make_count_response); };
}

std::string describe_action(std::string_view name, const RouteRequest& request) {
  std::string text = fmt::format("bulk {}", name);
  for (const auto& [key, value] : request.arguments) text += fmt::format(" {}={:?}", key, value);
  return text;
}

// `response` is from make_count_response.
void log_action(EventLog& events, const std::string& action, const HttpResponse& response) {
  events.add_event(EventKind::kAction, Topic::kBulk,
                   fmt::format("{}: count={}", action, Json::parse(response.body).at("count").dump()));
}

}  // namespace

HttpResponse make_bulk_error_response(const BulkError& error) {
  HttpResponse response = make_error_response(get_http_status(error.code), error.message);
  if (error.code == BulkErrorCode::kBacklogFull) {
    response.headers.emplace_back("Retry-After", std::to_string(kBacklogRetryInterval.count()));
  }
  return response;
}

BulkRoutes::BulkRoutes(BulkService* bulk, EventLog& events, std::shared_ptr<TaskQueue> task_queue)
    : bulk_(bulk), events_(events), pool_(task_queue) {
  if (bulk) inbox_reader_.emplace(*bulk, pool_, std::move(task_queue));
}

void BulkRoutes::add_routes(Router& router) {
  add_operation(router, "POST", "/v1/outbox/{peer}/{stream}", prepare_post, BodyUse::kAccepted);
  add_operation(router, "GET", "/v1/outbox/{peer}/{stream}/{id}", prepare_message_lookup);
  router.add_route("GET", "/v1/inbox/{peer}/{stream}?timeout_ms&allow_repeats", [this](const RouteRequest& request) {
    check_service();
    const bool allows_repeats = request.get_choice("allow_repeats", kBooleanNames) == 1U;
    inbox_reader_->start_poll(request.exchange, get_address(request), request.get_milliseconds("timeout_ms", 0s, 0s),
                              allows_repeats ? InboxAccess::kAllowRepeats : InboxAccess::kAfterCatchUp);
  });
  add_operation(router, "DELETE", "/v1/inbox/{peer}/{stream}/{id}", prepare_acknowledgement);
  add_operation(router, "GET", "/v1/bulk/streams?peer", prepare_stream_list);
  add_operation(router, "GET", "/v1/bulk/messages?mailbox&peer&stream&id&state&cursor", prepare_message_list);
  add_operation(router, "POST", "/v1/bulk/retry?peer&stream&id", prepare_retry);
  add_operation(router, "POST", "/v1/bulk/purge?mailbox&peer&stream&id&state", prepare_purge);
  add_operation(router, "POST", "/v1/bulk/redirect?from&to", prepare_redirect);
}

void BulkRoutes::add_operation(Router& router, std::string method, std::string_view pattern,
                               Operation (*prepare_operation)(const RouteRequest&), BodyUse body_use) {
  constexpr std::string_view kManagementPrefix = "/v1/bulk/";
  const bool is_action = method == "POST" && pattern.starts_with(kManagementPrefix);
  const std::string action_name(is_action ? pattern.substr(0, pattern.find('?')).substr(kManagementPrefix.size()) : "");
  router.add_route(
      std::move(method), pattern,
      [this, prepare_operation, action_name](const RouteRequest& request) {
        check_service();
        const std::size_t body_size = request.exchange->get_request().body.size();
        pool_.submit_job(
            *request.exchange,
            [&bulk = *bulk_, &events = events_, operation = prepare_operation(request),
             action = action_name.empty() ? "" : describe_action(action_name, request),
             exchange = std::weak_ptr(request.exchange)]() -> Task {
              auto result = operation(bulk);
              if (result && !action.empty()) log_action(events, action, *result);
              return [exchange,
                      response = result ? std::move(*result) : make_bulk_error_response(result.error())]() mutable {
                send_response(exchange, std::move(response));
              };
            },
            body_size);
      },
      body_use);
}

void BulkRoutes::check_service() const {
  if (!bulk_) throw RequestError{503, "the bulk store is not running"};
}

}  // namespace kestrel
