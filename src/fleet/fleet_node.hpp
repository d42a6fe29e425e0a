// One node's part in the fleet's shared state. Like the engine, it reads no clock and does no I/O of its own, and all
// calls come from one thread.
#pragma once

#include "fleet/fleet_monitor.hpp"
#include "fleet/fleet_store.hpp"

namespace kestrel {

struct FleetSettings {
  std::string name;
  Key private_key{};
  std::optional<Key> operator_key;
  std::shared_ptr<const Roster> roster;  // May be null, or older than the node's.
  std::set<Key> revoked_keys;
  bool is_watching = false;  // An operator watches even without this.
  std::vector<Allowance> allowances;
  Duration command_deadline = 80ms;
  SharedPrefixes shared_prefixes;
};

// What the priorities and the allowances change in the engine's settings.
struct FleetControls {
  int video_priority = 0;
  double video_weight = 1;
  std::vector<Allowance> spent_allowances;

  void apply_to(EngineSettings& settings) const;
  bool operator==(const FleetControls&) const = default;
};

class FleetOutput {
 public:
  virtual ~FleetOutput() = default;

  virtual void send_message(const std::string& peer, Bytes message) = 0;
  // Fails unless `operator_key` signed the text.
  virtual Result<std::shared_ptr<const Roster>> parse_roster(std::string text, const Key& operator_key) = 0;
  // Also called for an older roster that revokes a key which is new to this node.
  virtual void apply_roster(std::shared_ptr<const Roster> roster) = 0;
  virtual void apply_controls(const FleetControls& controls) = 0;
};

enum class RequestFault : std::uint8_t { kInvalid, kForbidden, kUnknownName, kConflict };

struct RequestFailure {
  RequestFault fault{};
  std::string message;
};

template <typename Value = void>
using RequestResult = tl::expected<Value, RequestFailure>;

// An absent field stays as it is.
struct PriorityChange {
  std::optional<std::set<std::string>> focus;
  std::optional<std::map<std::string, double>> weights;
};

class FleetNode {
 public:
  // `output` and `storage` must outlive the node.
  FleetNode(FleetSettings settings, FleetOutput& output, FleetStorage& storage, TimePoint now, WallTime wall_time);

  // The other methods use the time of the last call of this one or of add_sample.
  void advance_time(TimePoint now, WallTime wall_time);
  void update_settings(FleetSettings settings);
  // Call it about twice a second. It also runs the retries.
  void add_sample(const FleetSample& sample);
  void handle_message(const std::string& peer, ByteView bytes);
  // Saves what is not yet saved.
  void stop();

  // Returns the version. The roster that is in force may be submitted again.
  RequestResult<std::uint64_t> submit_roster(std::string text);
  RequestResult<VideoPriorities> change_priorities(PriorityChange change);
  RequestResult<> reset_allowance(const std::string& link_name);

  // As of the last sample.
  [[nodiscard]] std::shared_ptr<const FleetStatus> get_status() const { return status_; }
  [[nodiscard]] const VideoPriorities& get_priorities() const { return priorities_; }
  [[nodiscard]] const EventLog& get_event_log() const { return log_; }

 private:
  void handle_document(DocumentKind kind, std::string text);
  void accept_roster(const std::shared_ptr<const Roster>& roster, bool is_applied);
  void set_priorities(VideoPriorities priorities, std::string text);
  void refresh_settings();
  void update_controls();
  void add_event(Topic topic, std::string subject, std::string detail);
  [[nodiscard]] bool is_known_node(const std::string& name) const;
  [[nodiscard]] std::vector<Problem> list_own_problems() const;

  FleetSettings settings_;  // Its roster is the one in force.
  FleetOutput& output_;
  FleetStore store_;
  TimePoint now_;
  WallTime wall_time_;
  EventLog log_;
  MeteredUsage usage_;
  DocumentSync sync_;
  SummaryExchange summaries_;
  FleetMonitor monitor_;
  VideoPriorities priorities_;
  std::string priorities_text_;
  FleetControls controls_;
  const RosterNode* member_ = nullptr;  // This node in the roster.
  bool is_watching_ = false;
  std::shared_ptr<const FleetStatus> status_ = std::make_shared<FleetStatus>();
};

}  // namespace kestrel
