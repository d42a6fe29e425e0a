// Two or three nodes under random faults.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "delivery_checker.hpp"
#include "seed_range.hpp"

namespace kestrel {
namespace {

class FaultSimulation {
 public:
  FaultSimulation(std::uint64_t seed, bool has_rare_faults)
      : random_(~seed),
        operator_random_(seed << 32),
        network_(2 + seed % 2, seed, {.lifetime = seed % 3 == 0 ? 600s : 4s}),
        checker_(network_),
        faults_(network_.get_node_count()),
        has_rare_faults_(has_rare_faults),
        has_disk_loss_(seed % 5 < 3),
        small_capacity_(seed % 7 < 3 ? 100'000 : 4'000'000),
        failure_(seed % 8 >= 4 ? DiskOutcome::kFailAndMarkClean : DiskOutcome::kFail) {
    for (const char* name : {"a", "b", "c", "d"}) {
      const auto [source, destination] = draw_node_pair();
      checker_.add_stream(source, destination, name, *name != 'd');
    }
    for (std::size_t index = 0; has_rare_faults && seed % 41 == 0 && index < kRareStreamCount; ++index) {
      const auto [source, destination] = draw_node_pair();
      checker_.add_stream(source, destination, std::to_string(index));
    }
    for (std::size_t node = 0; node < faults_.size(); ++node) {
      // A peer does not learn the time of a wall clock that is near 0.
      if (seed % 13 < 10) network_.get_node(node).wall_offset = 500'000h;
      if (seed % 11 < 4) network_.get_node(node).volume.enable_copy_on_write();
      network_.get_node(node).volume.set_fault_injector([&fault = faults_[node], this](DiskOperation operation) {
        if (operation == DiskOperation::kRead && draw_chance(fault.read_error_ratio)) return DiskOutcome::kFail;
        if (operation == DiskOperation::kRead && !fault.fails_reads) return DiskOutcome::kSucceed;
        fault.is_failing |= fault.countdown == 1;
        if (fault.countdown > 0) --fault.countdown;
        return fault.is_failing ? failure_ : DiskOutcome::kSucceed;
      });
    }
  }

  std::vector<std::string> run_simulation() {
    for (int step = 0; step < 300; ++step) {
      const std::size_t stream = draw_index(kBusyStreamCount);
      if (draw_chance(0.4)) checker_.post_message(stream, draw_index(draw_chance(0.1) ? 100'000 : 2000));
      if (draw_chance(0.1)) checker_.repeat_post(stream, draw_index(1000), draw_chance(0.2));
      const InboxAccess access = draw_chance(0.05) ? InboxAccess::kAllowRepeats : InboxAccess::kAfterCatchUp;
      for (int count = 0; count < 3 && !slow_streams_.contains(stream); ++count) checker_.read_message(stream, access);
      if (draw_chance(0.1)) checker_.check_states(stream);
      if (draw_chance(0.2)) inject_fault(stream);
      // These draw from a source of their own, so that a seed keeps its other faults.
      if (operator_random_.draw_uniform() < 0.05) {
        checker_.purge_received_message(stream, operator_random_.draw_integer());
      }
      if (operator_random_.draw_uniform() < 0.01) {
        checker_.rename_node(operator_random_.draw_integer() % faults_.size(), fmt::format("renamed-{}", step));
      }
      if (has_rare_faults_) inject_rare_faults(stream);
      network_.advance_time(100ms);
      for (std::size_t node = 0; node < faults_.size(); ++node) recover_node(node);
    }
    remove_faults();
    checker_.drain_streams();
    std::vector<std::string> violations = checker_.get_violations();
    for (std::size_t node = 0; node < faults_.size(); ++node) {
      for (const std::string& line : network_.get_node(node).log) {
        const bool is_protocol_error =
            line.find("restarting") != std::string::npos && line.find("no space") == std::string::npos;
        const bool is_store_error = (line.find("moved to") != std::string::npos && !has_rare_faults_) ||
                                    line.find("erased") != std::string::npos ||
                                    line.find("readonly") != std::string::npos;
        if (is_protocol_error || is_store_error) violations.push_back(line);
      }
    }
    return violations;
  }

 private:
  struct NodeFault {
    std::size_t countdown = 0;  // Disk operations until the disk fails.
    bool is_failing = false;
    bool fails_reads = false;
    double read_error_ratio = 0;
    MemoryVolume::Snapshot snapshot;
    bool is_snapshot_used = false;  // The store was available when the snapshot was taken.
  };

  std::size_t draw_index(std::size_t count) { return static_cast<std::size_t>(random_.draw_uniform() * count); }
  bool draw_chance(double probability) { return random_.draw_uniform() < probability; }

  std::pair<std::size_t, std::size_t> draw_node_pair() {
    const std::size_t count = network_.get_node_count();
    const std::size_t first = draw_index(count);
    return {first, (first + 1 + draw_index(count - 1)) % count};
  }

  void inject_fault(std::size_t stream) {
    const auto [index, other] = draw_node_pair();
    TestNode& node = network_.get_node(index);
    switch (draw_index(16)) {
      case 0:
        return network_.kill_node(index);
      case 1:
        return cut_power(index);
      case 2:
        faults_[index].countdown = 1 + draw_index(40);
        faults_[index].fails_reads = draw_chance(0.5);
        return;
      case 3:
      case 4:
        return network_.set_connected(index, other, draw_chance(0.6));
      case 5:  // One direction stalls, which withholds acknowledgements.
        network_.get_channel(index, other).is_up = draw_chance(0.6);
        return;
      case 6:
        network_.get_channel(index, other).rate = std::pow(10, 3 + 3 * random_.draw_uniform());
        network_.get_channel(index, other).delay = from_seconds(random_.draw_uniform());
        return;
      case 7:
        if (!slow_streams_.insert(stream).second) slow_streams_.erase(stream);
        return;
      case 8:
        return network_.update_settings(index,
                                        {draw_index(draw_chance(0.5) ? 200'000 : 10'000'000), node.settings.lifetime});
      case 9:
        return node.volume.set_capacity(draw_chance(0.3) ? draw_index(small_capacity_) : kAmpleBytes);
      case 10:
        return checker_.retry_expired_messages(stream);
      case 11:
        faults_[index].snapshot = node.volume.take_snapshot();
        faults_[index].is_snapshot_used = node.core && node.core->get_status().is_available;
        checker_.record_snapshot(index);
        return;
      case 12:
        faults_[index].read_error_ratio = draw_chance(0.5) ? std::pow(10, -3 * random_.draw_uniform()) : 0;
        return;
      case 13:
        return step_wall_clock(index);
      default:
        if (has_disk_loss_) replace_disk(index, draw_chance(0.3));
    }
  }

  void inject_rare_faults(std::size_t stream) {
    if (draw_chance(0.03)) checker_.purge_posted_message(stream, draw_index(1000));
    if (draw_chance(0.02)) checker_.damage_payload(stream, draw_index(1024));
    if (draw_chance(0.02)) {
      const std::size_t node = draw_index(faults_.size());
      network_.stop_node(node);
      cut_power(node);
    }
    for (int count = 0; count < 12 && checker_.get_stream_count() > kBusyStreamCount; ++count) {
      checker_.post_message(kBusyStreamCount + draw_index(kRareStreamCount), draw_index(100));
      checker_.read_message(kBusyStreamCount + draw_index(kRareStreamCount));
    }
  }

  void cut_power(std::size_t node) { network_.cut_power(node, random_.draw_uniform()); }

  // Only a step between two boots can affect a lifetime.
  void step_wall_clock(std::size_t index) {
    const Duration step = from_seconds(std::pow(10, 7 * random_.draw_uniform())) * (draw_chance(0.6) ? 1 : -1);
    network_.get_node(index).wall_offset += step;
    checker_.record_clock_jump(index, step);
    cut_power(index);
  }

  void replace_disk(std::size_t index, bool is_wiped) {
    for (std::size_t stream = 0; stream < checker_.get_stream_count(); ++stream) checker_.check_states(stream);
    if (draw_chance(0.5)) cut_power(index);
    network_.restart_node(index, is_wiped ? MemoryVolume::Snapshot{} : faults_[index].snapshot);
    // A backup from before the first commit is as an empty disk.
    checker_.record_disk_loss(index, is_wiped, !is_wiped && faults_[index].is_snapshot_used);
  }

  // A failing disk is followed by a power loss, a kill, or the disk's recovery.
  void recover_node(std::size_t node) {
    if (faults_[node].is_failing && draw_chance(0.5)) {
      const std::size_t outcome = draw_index(3);
      if (outcome == 0) cut_power(node);
      if (outcome == 1) network_.kill_node(node);
      faults_[node].is_failing = false;
    }
    if (!network_.get_node(node).core && draw_chance(0.3)) network_.start_node(node);
  }

  void remove_faults() {
    for (std::size_t index = 0; index < faults_.size(); ++index) {
      TestNode& node = network_.get_node(index);
      node.volume.set_fault_injector({});
      node.volume.set_capacity(kAmpleBytes);
      if (!node.core) network_.start_node(index);
      network_.update_settings(index, {kAmpleBytes, node.settings.lifetime});
      for (std::size_t other = 0; other < faults_.size(); ++other) {
        network_.get_channel(index, other).rate = 1e7;
        if (other != index) network_.set_connected(index, other, true);
      }
    }
  }

  static constexpr std::size_t kBusyStreamCount = 4;
  static constexpr std::size_t kRareStreamCount = 3000;
  static constexpr std::uint64_t kAmpleBytes = 1'000'000'000;

  SeededRandom random_;
  SeededRandom operator_random_;
  TestNetwork network_;
  DeliveryChecker checker_;
  std::vector<NodeFault> faults_;
  std::set<std::size_t> slow_streams_;
  bool has_rare_faults_;
  bool has_disk_loss_;
  std::uint64_t small_capacity_;  // With the lower value, releasing the reserve frees nothing.
  DiskOutcome failure_;
};

void run_seeds(bool has_rare_faults) {
  for (const std::uint64_t seed : list_seeds(100)) {
    EXPECT_THAT(FaultSimulation(seed, has_rare_faults).run_simulation(), testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(BulkRandomFaultTest, DeliversEveryConfirmedMessageOnceAndInOrder) { run_seeds(false); }

TEST(BulkRandomFaultTest, AlsoWithBitFlipsOutboxPurgesCleanRebootsAndThousandsOfStreams) { run_seeds(true); }

TEST(BulkRandomFaultTest, RepeatIsMarkedAfterTheReplyOfAStoreWithoutAnId) {
  EXPECT_THAT(FaultSimulation(401'171, false).run_simulation(), testing::IsEmpty());
}

TEST(BulkRandomFaultTest, RepairPassesTheMarksOfADamagedMessageToALaterEpoch) {
  EXPECT_THAT(FaultSimulation(400'011, true).run_simulation(), testing::IsEmpty());
}

}  // namespace
}  // namespace kestrel
