#include "files/repeat_sender.hpp"

namespace kestrel {

RepeatSender::RepeatSender(const OutboxContext& context, KeptFiles& kept_files, std::string peer)
    : context_(context),
      kept_files_(kept_files),
      peer_(std::move(peer)),
      transport_(context.open_transport(peer_)),
      sender_(*transport_, {.open_file = std::bind_front(&KeptFiles::open_file, &kept_files),
                            .report_outcome = std::bind_front(&RepeatSender::handle_outcome, this),
                            .report_release = std::bind_front(&RepeatSender::handle_release, this),
                            .report_release_count = std::bind_front(&RepeatSender::handle_release_count, this),
                            .report_reading = std::bind_front(&RepeatSender::handle_reading, this),
                            .stop_token = context.stop_token}) {}

TimePoint RepeatSender::run_step() {
  const TimePoint now = context_.read_time();
  if (now < step_time_) return step_time_;
  step_time_ = kNever;
  if (!sender_.is_idle() || !kept_files_.list_positions(peer_).empty()) {
    step_time_ = sender_.advance_transfers(now).value_or(now + kMaxQueryInterval);
  }
  retry_unreadable_files(now);
  advance_offers(now);
  start_offers(now);
  query_positions(now);
  if (context_.is_role(peer_)) query_readings(now);
  return step_time_;
}

void RepeatSender::extend_status(PeerOutboxStatus& status) const {
  if (lost_count_ == 0) return;
  status.file_count += lost_count_;
  if (status.wait_reason.empty()) status.wait_reason = sender_.get_progress().wait_reason;
  status.problem_count += sender_.get_deferred_count() + unreadable_files_.size();
  for (const FileOutcome& outcome : unreadable_files_) status.add_problem(outcome.file.path, outcome.error);
  sender_.visit_deferred_files(
      [&](const OutgoingFile& file, const std::string& reason) { return status.add_problem(file.name, reason); });
}

void RepeatSender::query_positions(TimePoint now) {
  if (!expected_counts_.empty() || !sender_.get_progress().is_reachable) return;
  const std::vector<LedgerPosition> positions = kept_files_.list_positions(peer_);
  if (positions.empty()) return;
  const Duration keep_duration = context_.is_role(peer_) ? kMaxQueryInterval : context_.keep_duration;
  const TimePoint next_time = query_time_ + std::clamp(keep_duration, KeptFiles::kStepInterval, kMaxQueryInterval);
  const std::uint64_t generation = transport_->get_channel_generation();
  if (std::exchange(queried_generation_, generation) == generation && now < next_time) {
    step_time_ = std::min(step_time_, next_time);
    return;
  }
  query_time_ = step_time_ = now;
  for (const LedgerPosition& position : positions) {
    expected_counts_.emplace(position.run_id, position.release_count);
    sender_.query_run(position.run_id);
  }
}

void RepeatSender::handle_release_count(const FileId& run_id, std::optional<std::uint64_t> release_count) {
  const LedgerPosition expected{run_id, expected_counts_.extract(run_id).mapped()};
  if (release_count) kept_files_.handle_release_count(peer_, expected, *release_count, query_time_);
}

void RepeatSender::query_readings(TimePoint now) {
  if (!queried_files_.empty() || !sender_.get_progress().is_reachable) return;
  for (KeptFiles::UnreadFile& file : kept_files_.start_read_check()) {
    sender_.query_reading(file.version_id, file.name);
    queried_files_.emplace(file.version_id, std::move(file));
  }
  step_time_ = std::min(step_time_, queried_files_.empty() ? kept_files_.get_read_check_time() : now);
}

void RepeatSender::handle_reading(const FileId& version_id, bool is_read) {
  const KeptFiles::UnreadFile file = std::move(queried_files_.extract(version_id).mapped());
  if (is_read) kept_files_.record_reading(file);
}

void RepeatSender::retry_unreadable_files(TimePoint now) {
  if (now >= read_retry_time_) {
    read_retry_time_ = kNever;
    step_time_ = now;
    for (FileOutcome& outcome : std::exchange(unreadable_files_, {})) sender_.add_file(std::move(outcome.file));
  }
  step_time_ = std::min(step_time_, read_retry_time_);
}

void RepeatSender::start_offers(TimePoint now) {
  std::erase_if(retry_times_, [&](const auto& entry) { return now >= entry.second; });
  lost_count_ = 0;
  for (const auto& [path, file_count] : kept_files_.list_lost_segments(peer_)) {
    lost_count_ += file_count;
    if (offers_.contains(path) || retry_times_.contains(path) || !sender_.can_add_file(context_.max_file_count)) {
      continue;
    }
    const std::optional<std::vector<OutgoingFile>> files = kept_files_.start_offer(path);
    offers_[path] = {.pending_count = files ? files->size() : 0, .has_failed = !files};
    step_time_ = now;
    if (!files) continue;
    for (const OutgoingFile& file : *files) sender_.add_file(file);
  }
  for (const auto& [path, time] : retry_times_) step_time_ = std::min(step_time_, time);
}

void RepeatSender::handle_outcome(const FileOutcome& outcome) {
  if (outcome.is_error_transient) {
    unreadable_files_.push_back(outcome);
    read_retry_time_ = std::min(read_retry_time_, context_.read_time() + KeptFiles::kRetryInterval);
    return;
  }
  Offer& offer = offers_.at(split_last_component(outcome.file.path).first);
  --offer.pending_count;
  if (outcome.is_delivered()) {
    offer.delivered_ids.push_back(outcome.ids);
  } else if (!kept_files_.withdraw_file(outcome)) {
    offer.has_failed = true;
  }
}

// Another run, or a file that the peer does not have, means that it has restarted or lost its disk during the offer.
void RepeatSender::handle_release(const FileIds& ids, const LedgerPosition& position) {
  Offer& offer = offers_.at(releasing_paths_.extract(ids).mapped());
  --offer.pending_count;
  if (position.release_count == 0 || (offer.position && offer.position->run_id != position.run_id)) {
    offer.has_failed = true;
  }
  offer.position = position;
}

void RepeatSender::advance_offers(TimePoint now) {
  for (auto entry = offers_.begin(); entry != offers_.end();) {
    auto& [path, offer] = *entry;
    if (offer.pending_count == 0 && !offer.has_failed && !std::exchange(offer.is_releasing, true)) {
      offer.pending_count = offer.delivered_ids.size();
      step_time_ = now;
      for (const FileIds& ids : offer.delivered_ids) {
        releasing_paths_.emplace(ids, path);
        sender_.release_file(ids);
      }
    }
    if (offer.pending_count > 0) {
      ++entry;
      continue;
    }
    if (offer.has_failed || !offer.position) {
      retry_times_[path] = now + KeptFiles::kRetryInterval;
    } else {
      kept_files_.finish_offer(path, *offer.position);
      step_time_ = now;
    }
    entry = offers_.erase(entry);
  }
}

}  // namespace kestrel
