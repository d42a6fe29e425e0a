#include "fleet/fleet_node.hpp"

#include <fmt/format.h>

#include "crypto/keys.hpp"

namespace kestrel {
namespace {

constexpr std::string_view kPrioritiesFileName = "priorities";
constexpr std::string_view kUsageFileName = "metered-bytes";

template <typename... Arguments>
tl::unexpected<RequestFailure> make_failure(RequestFault fault, fmt::format_string<Arguments...> format,
                                            Arguments&&... arguments) {
  return tl::unexpected(RequestFailure{fault, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

MessageSender bind_sender(FleetOutput& output) {
  return [&output](const std::string& peer, const FleetMessage& message) {
    output.send_message(peer, encode_fleet_message(message));
  };
}

DocumentId get_roster_id(const std::shared_ptr<const Roster>& roster) {
  return roster ? make_document_id(roster->version, roster->text) : DocumentId();
}

std::string describe_priorities(const VideoPriorities& priorities) {
  std::string text =
      priorities.focus.empty() ? "no focus" : fmt::format("focus on {}", fmt::join(priorities.focus, ", "));
  if (!priorities.weights.empty()) text += ", weighted shares";
  return fmt::format("{}; set by {}", text, priorities.issuer);
}

}  // namespace

void FleetControls::apply_to(EngineSettings& settings) const {
  settings.video_priority = video_priority;
  settings.video_weight = video_weight;
  for (const Allowance& allowance : spent_allowances) {
    const auto link = std::ranges::find(settings.links, allowance.link_name, &LinkSettings::name);
    if (link != settings.links.end()) link->lowest_class = allowance.lowest_class;
  }
}

FleetNode::FleetNode(FleetSettings settings, FleetOutput& output, FleetStorage& storage, TimePoint now,
                     WallTime wall_time)
    : output_(output),
      store_(storage),
      now_(now),
      wall_time_(wall_time),
      log_(storage.read_file(FleetStore::kEventsFileName)),
      usage_(storage.read_file(kUsageFileName)),
      sync_(settings.name, bind_sender(output), std::bind_front(&FleetNode::handle_document, this)),
      summaries_(bind_sender(output)),
      monitor_(sync_, summaries_, usage_, log_, now),
      priorities_text_(storage.read_file(kPrioritiesFileName)) {
  settings_.name = settings.name;
  add_event(Topic::kDaemon, "", "started");
  update_settings(std::move(settings));
}

void FleetNode::advance_time(TimePoint now, WallTime wall_time) {
  now_ = std::max(now_, now);
  wall_time_ = wall_time;
}

void FleetNode::update_settings(FleetSettings settings) {
  const std::shared_ptr<const Roster> roster = std::move(settings.roster);
  settings.roster = settings.operator_key == settings_.operator_key ? settings_.roster : nullptr;
  settings.revoked_keys.merge(settings_.revoked_keys);
  settings_ = std::move(settings);
  if (roster) accept_roster(roster, /*is_applied=*/true);
  refresh_settings();
}

void FleetNode::accept_roster(const std::shared_ptr<const Roster>& roster, bool is_applied) {
  std::set<Key>& revoked_keys = settings_.revoked_keys;
  const bool revokes_more = !std::ranges::includes(revoked_keys, roster->revoked_keys);
  const bool is_newer = get_roster_id(roster) > get_roster_id(settings_.roster);
  if (!is_newer && !revokes_more) return;
  revoked_keys.insert(roster->revoked_keys.begin(), roster->revoked_keys.end());
  std::string text;
  for (const Key& key : revoked_keys) text += encode_key(key) + '\n';
  store_.save_file(kRevokedKeysFileName, std::move(text));
  if (is_newer) {
    store_.save_file(kRosterFileName, roster->text);
    settings_.roster = roster;
    add_event(Topic::kRoster, "",
              fmt::format("version {} is in force, with {} nodes and {} revoked keys", roster->version,
                          roster->nodes.size(), revoked_keys.size()));
  }
  // A revocation takes effect even if the disk fails.
  if (!is_applied) output_.apply_roster(roster);
  refresh_settings();
}

// Derives everything that depends on the settings or the roster.
void FleetNode::refresh_settings() {
  const Roster* roster = settings_.roster.get();
  member_ = roster ? roster->find_node(derive_public_key(settings_.private_key)) : nullptr;
  is_watching_ = settings_.is_watching || (member_ != nullptr && member_->is_operator);
  const std::uint32_t operator_id =
      settings_.operator_key ? ByteReader(*settings_.operator_key).read_integer(sizeof operator_id) | 1 : 0;
  sync_.set_identity(operator_id, is_watching_);
  sync_.set_document(DocumentKind::kRoster, roster ? roster->version : 0, roster ? roster->text : "");
  // Priorities end with their issuer's role.
  priorities_ = parse_priorities(priorities_text_, roster).value_or(VideoPriorities());
  if (priorities_.version == 0) priorities_text_.clear();
  sync_.set_document(DocumentKind::kPriorities, priorities_.version, priorities_text_);
  usage_.set_allowances(settings_.allowances);
  update_controls();
}

void FleetNode::set_priorities(VideoPriorities priorities, std::string text) {
  store_.save_file(kPrioritiesFileName, text);
  priorities_ = std::move(priorities);
  priorities_text_ = std::move(text);
  add_event(Topic::kVideo, "", describe_priorities(priorities_));
  sync_.set_document(DocumentKind::kPriorities, priorities_.version, priorities_text_);
  update_controls();
}

void FleetNode::update_controls() {
  const auto weight = priorities_.weights.find(settings_.name);
  const FleetControls controls{priorities_.focus.contains(settings_.name) ? kFocusPriority : 0,
                               weight == priorities_.weights.end() ? 1 : weight->second,
                               usage_.list_spent_allowances()};
  if (std::exchange(controls_, controls) != controls) output_.apply_controls(controls);
}

void FleetNode::handle_document(DocumentKind kind, std::string text) {
  if (kind == DocumentKind::kRoster) {
    if (!settings_.operator_key) return;
    const auto roster = output_.parse_roster(std::move(text), *settings_.operator_key);
    if (roster) accept_roster(*roster, /*is_applied=*/false);
  } else if (auto priorities = parse_priorities(text, settings_.roster.get())) {
    if (priorities->version == 0 || make_document_id(priorities->version, text) <= sync_.get_document_id(kind)) return;
    set_priorities(std::move(*priorities), std::move(text));
  }
}

void FleetNode::handle_message(const std::string& peer, ByteView bytes) {
  std::optional<FleetMessage> message = parse_fleet_message(bytes);
  if (!message) return;
  if (auto* update = std::get_if<SummaryUpdate>(&*message)) {
    return summaries_.handle_update(peer, std::move(*update), now_);
  }
  if (const auto* ack = std::get_if<SummaryAck>(&*message)) return summaries_.handle_ack(peer, *ack);
  if (const auto* request = std::get_if<ChunkRequest>(&*message)) return sync_.handle_request(peer, *request);
  if (const auto* chunk = std::get_if<Chunk>(&*message)) {
    sync_.handle_chunk(peer, *chunk, now_);
  } else {
    Announcement& announcement = std::get<Announcement>(*message);
    if (!announcement.is_reply) summaries_.reset_watcher(peer);
    sync_.handle_announcement(peer, std::move(announcement), now_);
  }
  if (sync_.has_unsent_change()) sync_.send_messages(now_);
}

void FleetNode::add_sample(const FleetSample& sample) {
  advance_time(sample.time, sample.wall_time);
  std::map<std::string, bool> connections;
  for (const PeerStatus& peer : sample.engine.peers) connections.emplace(peer.name, peer.is_connected);
  sync_.set_peers(connections);
  sync_.send_messages(now_);

  usage_.add_sample(sample.engine.links);
  update_controls();
  auto status = std::make_shared<FleetStatus>(
      FleetStatus{is_watching_, sync_.get_document_id(DocumentKind::kRoster).version, settings_.revoked_keys.size(),
                  sample.refused_packets.count, priorities_});
  monitor_.add_sample(sample, settings_.command_deadline, settings_.shared_prefixes, *status);
  if (usage_.is_save_due(now_)) store_.save_file(kUsageFileName, usage_.take_text(now_));
  store_.flush_files(log_, now_);
  std::ranges::copy(list_own_problems(), std::back_inserter(status->nodes.front().problems));
  status->last_event_id = log_.get_events().back().id;
  status_ = std::move(status);
}

std::vector<Problem> FleetNode::list_own_problems() const {
  std::vector<Problem> problems;
  if (settings_.roster && member_ == nullptr) {
    problems.push_back({Topic::kRoster, settings_.name, "", Severity::kFailing,
                        "the roster does not list this node's key",
                        "give the operator the output of `kestrel pubkey`, then run `kestrel roster apply` here"});
  }
  if (!store_.get_error().empty()) {
    problems.push_back({Topic::kDaemon, settings_.name, "", Severity::kWarning,
                        "the roster, the priorities, the metered totals and the events may not survive a restart: " +
                            store_.get_error(),
                        "make the state directory writable; `kestrel doctor` names the cause"});
  }
  return problems;
}

void FleetNode::stop() {
  add_event(Topic::kDaemon, "", "stopped");
  if (usage_.has_unsaved_bytes()) store_.save_file(kUsageFileName, usage_.take_text(now_));
  store_.flush_files(log_, kNever);
}

void FleetNode::add_event(Topic topic, std::string subject, std::string detail) {
  log_.add_event({0, wall_time_, topic, Transition::kChanged, settings_.name, std::move(subject), std::move(detail)});
}

RequestResult<std::uint64_t> FleetNode::submit_roster(std::string text) {
  if (!settings_.operator_key) {
    return make_failure(RequestFault::kForbidden, "this node accepts no roster; set operator_key under [roster]");
  }
  const auto parsed = output_.parse_roster(std::move(text), *settings_.operator_key);
  if (!parsed) return make_failure(RequestFault::kForbidden, "{}", parsed.error().message);
  const Roster& roster = **parsed;
  if (const Roster* current = settings_.roster.get(); current && roster.text != current->text) {
    if (roster.version <= current->version) {
      return make_failure(
          RequestFault::kConflict,
          "version {} is not newer than version {}, which is in force; sign from the newest roster.toml",
          roster.version, current->version);
    }
    if (!std::ranges::includes(roster.revoked_keys, current->revoked_keys)) {
      return make_failure(RequestFault::kConflict,
                          "version {} omits a key that version {} revoked; sign from the newest roster.toml",
                          roster.version, current->version);
    }
  }
  // This node would drop its peers before it could pass the roster on.
  if (roster.find_node(derive_public_key(settings_.private_key)) == nullptr) {
    return make_failure(RequestFault::kConflict, "version {} does not list this node; apply it on one that it lists",
                        roster.version);
  }
  accept_roster(*parsed, /*is_applied=*/false);
  sync_.send_messages(now_);
  return roster.version;
}

bool FleetNode::is_known_node(const std::string& name) const {
  return name == settings_.name || (settings_.roster && settings_.roster->find_node(name)) ||
         std::ranges::count(status_->nodes, name, &NodeView::name) > 0;
}

RequestResult<VideoPriorities> FleetNode::change_priorities(PriorityChange change) {
  std::set<std::string> names = change.focus.value_or(std::set<std::string>());
  if (change.weights) {
    for (const auto& [name, weight] : *change.weights) names.insert(name);
  }
  VideoPriorities priorities{priorities_.version + 1, settings_.name, change.focus.value_or(priorities_.focus),
                             change.weights.value_or(priorities_.weights)};
  if (const Result<> result = check_priorities(priorities); !result) {
    return make_failure(RequestFault::kInvalid, "{}", result.error().message);
  }
  for (const std::string& name : names) {
    if (!is_known_node(name)) return make_failure(RequestFault::kUnknownName, "no node is named {:?}", name);
  }
  Result<std::string> text = encode_priorities(priorities, settings_.roster.get(), settings_.private_key);
  if (!text) return make_failure(RequestFault::kForbidden, "{}", text.error().message);
  set_priorities(priorities, std::move(*text));
  sync_.send_messages(now_);
  return priorities;
}

RequestResult<> FleetNode::reset_allowance(const std::string& link_name) {
  if (!usage_.reset_total(link_name)) {
    return make_failure(RequestFault::kUnknownName, "no metered link is named {:?}", link_name);
  }
  store_.save_file(kUsageFileName, usage_.take_text(now_));
  add_event(Topic::kAllowance, link_name, "the total was reset");
  update_controls();
  return {};
}

}  // namespace kestrel
