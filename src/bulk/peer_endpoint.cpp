#include "bulk/peer_endpoint.hpp"

namespace kestrel {
namespace {

// Starting a session visits every epoch, so a peer must not be able to force it often.
constexpr Duration kMinSessionInterval = 1s;
constexpr Duration kMinLogInterval = 60s;

// How long the inbox stays closed for a peer that is unreachable, and for one that is reachable but does not answer.
constexpr Duration kAbsentPeerTimeout = 5s;
constexpr Duration kSilentPeerTimeout = 30s;
// Each watermark restarts both timeouts, because all of them can take minutes on a slow link. This is the limit.
constexpr Duration kMaxInboxClosedTime = 10min;

}  // namespace

PeerEndpoint::PeerEndpoint(StoreContext& context, ChannelBuffers& buffers, const BulkEnvironment& environment,
                           std::string name)
    : context_(context),
      buffers_(buffers),
      environment_(environment),
      name_(std::move(name)),
      outbox_(context, name_),
      inbox_(context, name_) {}

void PeerEndpoint::set_id(std::optional<PeerId> id) {
  id_ = id;
  session_.reset();
}

EpochSet& PeerEndpoint::get_epochs(Mailbox mailbox) {
  return mailbox == Mailbox::kOutbox ? outbox_.get_epochs() : inbox_.get_epochs();
}

BulkUsage PeerEndpoint::get_usage() const {
  BulkUsage usage = outbox_.get_epochs().get_usage();
  add_usage(usage, inbox_.get_epochs().get_usage());
  return usage;
}

ChannelSnapshot PeerEndpoint::get_channel() const {
  return id_ ? buffers_.get_snapshot(*id_, context_.now) : ChannelSnapshot{};
}

void PeerEndpoint::restore_epoch(Mailbox mailbox, Epoch epoch) {
  if (epoch.usage.inbox.count > 0) {
    max_inbox_timeout_ = context_.now + kMaxInboxClosedTime;
    restart_inbox_timeouts();
  }
  if (mailbox == Mailbox::kOutbox) {
    outbox_.restore_epoch(std::move(epoch));
  } else {
    inbox_.restore_epoch(std::move(epoch));
  }
}

void PeerEndpoint::restart_inbox_timeouts() {
  inbox_timeout_ = std::min(context_.now + kAbsentPeerTimeout, max_inbox_timeout_);
  silent_peer_timeout_ = std::min(context_.now + kSilentPeerTimeout, max_inbox_timeout_);
}

void PeerEndpoint::update_store(std::size_t max_input_bytes) {
  const ChannelSnapshot channel = get_channel();
  update_session(channel);
  if (!context_.is_read_only) inbox_.apply_pending_watermarks();
  if (session_) {
    if (channel.is_input_congested) session_->receiver.reduce_window();
    const Result<> result = handle_input(max_input_bytes);
    session_->sender.update_outbox();
    if (!result) {
      if (context_.now >= next_log_time_) {
        environment_.log_event(fmt::format("restarting the bulk session with {}: {}", name_, result.error().message));
        next_log_time_ = context_.now + kMinLogInterval;
      }
      ++context_.counters.session_reset_count;
      buffers_.reset_session(*id_, session_->number, context_.now);
      session_.reset();
    }
  }
  outbox_.expire_messages();
  if (context_.now >= inbox_timeout_) {
    const bool is_waiting = channel.is_reachable && context_.now < silent_peer_timeout_;
    inbox_timeout_ = is_waiting ? context_.now + kAbsentPeerTimeout : kNever;
  }
  outbox_.get_epochs().save_modified_epochs();
  inbox_.get_epochs().save_modified_epochs();
}

void PeerEndpoint::publish_changes() {
  if (session_) write_output();
  if (context_.is_read_only) return;
  inbox_.clear_pending_watermarks();
  if (!is_inbox_open()) return;
  for (const std::string& stream : inbox_.take_readable_streams()) environment_.notify_inbox_readable({name_, stream});
}

TimePoint PeerEndpoint::get_next_timeout() const {
  if (session_ && session_->sender.has_unapplied_acks()) return context_.now;
  return std::min({outbox_.get_next_timeout(), inbox_timeout_, is_session_delayed_ ? next_session_time_ : kNever});
}

void PeerEndpoint::update_session(const ChannelSnapshot& channel) {
  if (session_ && session_->number == channel.session) return;
  session_.reset();
  is_session_delayed_ = channel.session != 0 && context_.now < next_session_time_;
  if (channel.session == 0 || is_session_delayed_) return;
  next_session_time_ = context_.now + kMinSessionInterval;
  session_ = std::make_unique<Session>(channel.session, context_, outbox_, inbox_);
}

Result<> PeerEndpoint::handle_input(std::size_t max_bytes) {
  for (InputBlock& block : buffers_.take_input(*id_, session_->number, max_bytes, context_.now)) {
    while (const auto input = block.read_frame()) {
      const std::optional<BulkFrame> frame = decode_bulk_frame(input->first);
      if (!frame) return make_error("a frame of {} bytes is malformed", input->first.size());
      if (Result<> result = handle_frame(*frame, input->second); !result) return result;
    }
  }
  return {};
}

Result<> PeerEndpoint::handle_frame(const BulkFrame& frame, TimePoint peer_time) {
  Session& session = *session_;
  if (std::holds_alternative<EpochFrame>(frame) && !is_inbox_open()) restart_inbox_timeouts();
  return std::visit(
      [&]<typename Frame>(const Frame& fields) -> Result<> {
        if constexpr (std::is_same_v<Frame, SyncEndFrame>) {
          if (!std::exchange(session.has_received_sync_end, true) && !context_.is_read_only) {
            session.receiver.clean_unannounced_epochs();
          }
        } else if constexpr (std::is_same_v<Frame, SyncReplyFrame>) {
          inbox_timeout_ = kNever;
        } else if constexpr (std::is_same_v<Frame, AckFrame> || std::is_same_v<Frame, CreditFrame>) {
          return session.sender.handle_frame(fields);
        } else if (context_.is_read_only) {
          // The session ends before the store can write again, and the peer then repeats the other frames.
          if constexpr (std::is_same_v<Frame, EpochFrame>) inbox_.defer_watermarks(fields);
        } else if constexpr (std::is_same_v<Frame, DataFrame>) {
          return session.receiver.handle_frame(fields, peer_time);
        } else if constexpr (!std::is_same_v<Frame, HelloFrame>) {
          return session.receiver.handle_frame(fields);
        }
        return {};
      },
      frame);
}

void PeerEndpoint::write_output() {
  Session& session = *session_;
  const ChannelSnapshot channel = get_channel();
  const std::size_t target = channel.target_output_bytes;
  // Control frames may pass the target, so messages do not hold them back. They are made from the current state when
  // there is room, so a slow channel carries only the latest.
  const std::size_t max_control_size = subtract_saturating(2 * target, channel.output_bytes);
  const std::size_t max_size = subtract_saturating(target, channel.output_bytes);

  Bytes output;
  const bool has_announcements = session.sender.write_control_frames(output, max_control_size);
  const bool has_acks = session.receiver.write_control_frames(output, max_control_size);
  bool has_more = has_announcements || has_acks;
  if (!has_more && !std::exchange(session.has_sent_sync_end, true)) append_bulk_frame(output, SyncEndFrame{});
  if (!has_announcements) {
    if (session.has_received_sync_end && !std::exchange(session.has_sent_sync_reply, true)) {
      append_bulk_frame(output, SyncReplyFrame{});
    }
    const std::size_t fragment_size = std::clamp(target / 2, kMinFragmentBytes, kMaxChunkBytes);
    has_more |= session.sender.write_message_frames(output, max_size, fragment_size);
  }
  if (buffers_.append_output(*id_, session.number, std::move(output), has_more, context_.now)) {
    environment_.notify_channel_readable(*id_);
  }
}

}  // namespace kestrel
