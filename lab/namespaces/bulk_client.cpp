#include "namespaces/bulk_client.hpp"

#include <nlohmann/json.hpp>

namespace kestrel::lab::namespaces {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr int kLongPollTimeoutMs = 5000;

// Returns an empty string if the body is not a JSON object with the string `key`.
std::string get_json_string(const HttpResponse& response, const char* key) {
  const nlohmann::json body = nlohmann::json::parse(response.body, nullptr, false);
  return body.contains(key) && body[key].is_string() ? body[key].get<std::string>() : "";
}

}  // namespace

BulkClient::BulkClient(Reactor& reactor, RealTimeExperiment& experiment, const Scenario& scenario, const Stream& stream,
                       const std::function<std::filesystem::path(NodeIndex)>& get_control_socket,
                       ErrorHandler error_handler)
    : reactor_(reactor),
      experiment_(experiment),
      stream_(stream),
      outbox_target_(fmt::format("/v1/outbox/{}/{}", stream.bulk_addressee, stream.bulk_stream_name)),
      inbox_target_(fmt::format("/v1/inbox/{}/{}", scenario.nodes[stream.source].name, stream.bulk_stream_name)),
      sender_(reactor, get_control_socket(stream.source)),
      state_reader_(reactor, get_control_socket(stream.source)),
      error_handler_(std::move(error_handler)),
      uses_certificates_(scenario.uses_certificates) {
  for (const NodeIndex node : stream.destinations) readers_.emplace_back(reactor, node, get_control_socket(node));
}

void BulkClient::submit_message(const std::string& idempotency_key, Bytes body) {
  sender_.send_request({"POST", outbox_target_, idempotency_key, std::move(body)},
                       [this, idempotency_key](const HttpResponse& response) {
                         SubmitResult result = SubmitResult::kFailed;
                         if (response.status == 200 || response.status == 201) {
                           result = SubmitResult::kConfirmed;
                           record_confirmation(idempotency_key, response);
                         } else if (response.status == 429 || response.status == 507) {
                           result = SubmitResult::kRefused;
                         } else {
                           report_response("POST", outbox_target_, response);
                         }
                         experiment_.advance_experiment().handle_submit_result(stream_, result);
                       });
}

void BulkClient::record_confirmation(const std::string& idempotency_key, const HttpResponse& response) {
  const std::string& id = message_ids_[idempotency_key] = get_json_string(response, "id");
  if (id.empty()) report_response("POST", outbox_target_, response);
}

bool BulkClient::poll_expiry(const std::string& idempotency_key) {
  const auto entry = message_ids_.find(idempotency_key);
  if (entry == message_ids_.end()) return false;
  if (expired_ids_.contains(entry->second)) return true;
  if (queried_ids_.insert(entry->second).second && queried_ids_.size() == 1) request_next_state();
  return false;
}

void BulkClient::request_next_state() {
  const std::string id = *queried_ids_.begin();
  state_reader_.send_request({"GET", fmt::format("{}/{}", outbox_target_, id)},
                             [this, id](const HttpResponse& response) {
                               if (response.status == 200 && get_json_string(response, "state") == "expired") {
                                 expired_ids_.insert(id);
                               }
                               queried_ids_.erase(id);
                               if (!queried_ids_.empty()) request_next_state();
                             });
}

void BulkClient::start_reading() {
  for (Reader& reader : readers_) request_next_message(reader);
}

void BulkClient::request_next_message(Reader& reader) {
  reader.client.send_request({"GET", fmt::format("{}?timeout_ms={}", inbox_target_, kLongPollTimeoutMs)},
                             [this, &reader](const HttpResponse& response) {
                               if (response.status == 204) return request_next_message(reader);
                               if (response.status == 200 && !response.message_id.empty()) {
                                 return handle_message(reader, response);
                               }
                               retry_after_failure(reader, "GET", response);
                             });
}

void BulkClient::handle_message(Reader& reader, const HttpResponse& response) {
  if (response.message_id != reader.undeleted_message_id) {
    reader.undeleted_message_id = response.message_id;
    experiment_.advance_experiment().handle_bulk_message(
        stream_, response.body, {response.expired_count, response.is_possible_repeat, reader.node});
  }
  reader.client.send_request({"DELETE", fmt::format("{}/{}", inbox_target_, response.message_id)},
                             [this, &reader](const HttpResponse& deletion) {
                               if (deletion.status != 204) return retry_after_failure(reader, "DELETE", deletion);
                               reader.undeleted_message_id.clear();
                               request_next_message(reader);
                             });
}

void BulkClient::retry_after_failure(Reader& reader, std::string_view method, const HttpResponse& response) {
  // A node learns the name of a certified peer at their first contact.
  const bool is_unknown_sender = uses_certificates_ && method == "GET" && response.status == 404;
  if (!is_unknown_sender) report_response(method, inbox_target_, response);
  reactor_.schedule_callback(kRetryDelay, [this, &reader] { request_next_message(reader); });
}

void BulkClient::report_response(std::string_view method, const std::string& target, const HttpResponse& response) {
  if (response.status == 0) return;  // A stopped daemon does not answer.
  error_handler_(fmt::format("{} {} returned status {}: {}", method, target, response.status,
                             std::string(response.body.begin(), response.body.end()).substr(0, 200)));
}

}  // namespace kestrel::lab::namespaces
