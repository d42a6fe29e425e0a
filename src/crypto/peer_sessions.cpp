#include "crypto/peer_sessions.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

// Applies separately to pending sessions and to initiator sessions that the peer has not used yet.
constexpr std::ptrdiff_t kMaxUnconfirmedCount = 4;
constexpr std::size_t kMaxGenerationFloorCount = 1024;
constexpr std::size_t kMaxReplacedCount = 256;

bool has_same_incarnation(const Session& first, const Session& second) {
  return first.get_incarnations() == second.get_incarnations();
}

}  // namespace

bool PeerSessions::is_superseded(std::uint64_t incarnation, SessionRank rank) const {
  if (receive_session_ && receive_session_->get_peer_incarnation() == incarnation && rank <= receive_session_->rank) {
    return true;
  }
  return std::ranges::any_of(generation_floors_, [&](const GenerationFloor& floor) {
    return floor.incarnation == incarnation && rank.generation <= floor.max_rejected_generation;
  });
}

bool PeerSessions::add_pending_session(std::unique_ptr<RankedSession> session) {
  const RankedSession* inserted = &insert_session(std::move(session));
  const RankedSession* evicted = choose_pending_eviction();
  const bool is_retained = evicted != inserted;
  if (evicted) {
    // A recorded initiation can therefore cause only one eviction, however often it is replayed.
    raise_generation_floor(*evicted);
    destroy_sessions([&](const RankedSession& other) { return &other == evicted; });
  }
  update_receive_order();
  return is_retained;
}

void PeerSessions::add_established_session(std::unique_ptr<RankedSession> session) {
  set_send_session(insert_session(std::move(session)));
  const auto is_unused = [](const auto& other) { return other->is_initiator() && !other->is_confirmed; };
  if (std::ranges::count_if(sessions_, is_unused) > kMaxUnconfirmedCount) {
    const RankedSession* oldest = std::ranges::find_if(sessions_, is_unused)->get();
    destroy_sessions([&](const RankedSession& other) { return &other == oldest; });
  }
  update_receive_order();
}

bool PeerSessions::confirm_session(RankedSession& session) {
  session.is_confirmed = true;
  const bool is_promoted =
      !send_session_ || !has_same_incarnation(session, *send_session_) || session.rank > send_session_->rank;
  if (is_promoted) set_send_session(session);
  if (!receive_session_ || session.rank > receive_session_->rank) set_receive_session(session);
  update_receive_order();
  return is_promoted;
}

void PeerSessions::discard_sessions() {
  send_session_ = nullptr;
  receive_session_ = nullptr;
  receive_order_.clear();
  destroy_sessions([](const RankedSession&) { return true; });
}

bool PeerSessions::may_revive_connection(const Session& session) const {
  if (send_session_ && has_same_incarnation(session, *send_session_)) return false;
  return replaced_incarnations_.size() >= kMaxReplacedCount ||
         std::ranges::count(replaced_incarnations_, session.get_incarnations()) > 0;
}

void PeerSessions::handle_new_local_incarnation() {
  replaced_incarnations_.clear();
  destroy_sessions(
      [&](const RankedSession& other) { return !send_session_ || !has_same_incarnation(other, *send_session_); });
  update_receive_order();
}

RankedSession& PeerSessions::insert_session(std::unique_ptr<RankedSession> session) {
  directory_.by_index.emplace(session->get_local_index(), session.get());
  if (!session->is_initiator()) directory_.by_initiation.emplace(session->initiation, session.get());
  return *sessions_.emplace_back(std::move(session));
}

template <typename Predicate>
void PeerSessions::destroy_sessions(Predicate should_destroy) {
  for (std::unique_ptr<RankedSession>& session : sessions_) {
    if (!should_destroy(*session)) continue;
    directory_.by_index.erase(session->get_local_index());
    directory_.by_initiation.erase(session->initiation);
    session.reset();
  }
  std::erase(sessions_, nullptr);
}

void PeerSessions::set_send_session(RankedSession& session) {
  if (!send_session_ || !has_same_incarnation(session, *send_session_)) {
    // Pending sessions of a third incarnation are destroyed too, because it may be older. Any later session then proves
    // that its incarnation was alive after this point, so a delayed message cannot bring back an earlier one.
    if (send_session_) {
      raise_generation_floor(*send_session_);
      replaced_incarnations_.push_back(send_session_->get_incarnations());
    }
    receive_session_ = nullptr;
    destroy_sessions([&](const RankedSession& other) { return !has_same_incarnation(other, session); });
  }
  send_session_ = &session;
}

void PeerSessions::set_receive_session(RankedSession& session) {
  const auto is_lower = [&](const RankedSession& other) {
    return has_same_incarnation(other, session) && other.rank < session.rank;
  };
  // Frames may still be in flight under the previous session, and under the loser of a simultaneous open.
  const RankedSession* previous = std::exchange(receive_session_, &session);
  const RankedSession* next_highest = previous;
  for (const auto& other : sessions_) {
    if (is_lower(*other) && (!next_highest || other->rank > next_highest->rank)) next_highest = other.get();
  }
  destroy_sessions(
      [&](const RankedSession& other) { return is_lower(other) && &other != previous && &other != next_highest; });
}

// Returns the lowest pending session of the incarnation that has the most, or null while the limit is not exceeded.
const RankedSession* PeerSessions::choose_pending_eviction() const {
  const RankedSession* choice = nullptr;
  std::ptrdiff_t choice_group_size = 0;
  std::ptrdiff_t pending_count = 0;
  for (const auto& session : sessions_) {
    if (!session->is_pending()) continue;
    ++pending_count;
    const std::ptrdiff_t group_size = std::ranges::count_if(
        sessions_, [&](const auto& other) { return other->is_pending() && has_same_incarnation(*other, *session); });
    if (!choice || group_size > choice_group_size ||
        (has_same_incarnation(*session, *choice) && session->rank < choice->rank)) {
      choice = session.get();
      choice_group_size = group_size;
    }
  }
  return pending_count > kMaxUnconfirmedCount ? choice : nullptr;
}

void PeerSessions::raise_generation_floor(const RankedSession& session) {
  GenerationFloor floor{session.get_peer_incarnation(), session.rank.generation};
  const auto existing = std::ranges::find(generation_floors_, floor.incarnation, &GenerationFloor::incarnation);
  if (existing != generation_floors_.end()) {
    floor.max_rejected_generation = std::max(floor.max_rejected_generation, existing->max_rejected_generation);
    generation_floors_.erase(existing);
  } else if (generation_floors_.size() == kMaxGenerationFloorCount) {
    generation_floors_.erase(generation_floors_.begin());
  }
  generation_floors_.push_back(floor);
}

void PeerSessions::update_receive_order() {
  receive_order_.clear();
  if (receive_session_) receive_order_.push_back(receive_session_);
  for (auto session = sessions_.rbegin(); session != sessions_.rend(); ++session) {
    if (session->get() != receive_session_) receive_order_.push_back(session->get());
  }
}

}  // namespace kestrel
