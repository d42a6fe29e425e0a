#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "api/snapshot.hpp"

namespace kestrel {
namespace {

constexpr double kBytesPerKbit = 125;

using Labels = std::initializer_list<std::pair<std::string_view, std::string_view>>;

class MetricWriter {
 public:
  // A name that ends in "_total" is a counter, and any other a gauge.
  void start_family(std::string_view name, std::string_view help) {
    name_ = name;
    fmt::format_to(std::back_inserter(text_), "# HELP kestrel_{0} {1}\n# TYPE kestrel_{0} {2}\n", name, help,
                   name.ends_with("_total") ? "counter" : "gauge");
  }

  template <typename Number>
  void add_sample(Labels labels, Number value) {
    text_.append("kestrel_").append(name_);
    char separator = '{';
    for (const auto& [label, label_value] : labels) {
      text_.append(1, std::exchange(separator, ',')).append(label).append("=\"");
      for (const char character : label_value) {
        if (character == '\\' || character == '"' || character == '\n') text_ += '\\';
        text_ += character == '\n' ? 'n' : character;
      }
      text_ += '"';
    }
    fmt::format_to(std::back_inserter(text_), "{} {}\n", labels.size() > 0 ? "}" : "", +value);
  }

  void add_sample(Labels labels, Duration value) { add_sample(labels, static_cast<double>(value.count()) / 1e6); }

  template <typename Value>
  void add_sample(Labels labels, const std::optional<Value>& value) {
    if (value) add_sample(labels, *value);
  }

  template <typename Number>
  void add_scalar(std::string_view name, std::string_view help, Number value) {
    start_family(name, help);
    add_sample({}, value);
  }

  // One sample for each item, with the item's name as the value of `label`.
  template <typename Item, typename Getter>
  void add_family(std::string_view name, std::string_view help, std::string_view label, const std::vector<Item>& items,
                  Getter get_value) {
    start_family(name, help);
    for (const Item& item : items) add_sample({{label, item.name}}, std::invoke(get_value, item));
  }

  std::string take_text() { return std::move(text_); }

 private:
  std::string text_;
  std::string_view name_;
};

void write_classes(MetricWriter& writer, const EngineStatus& engine) {
  const auto add_family = [&](std::string_view name, std::string_view help, std::uint64_t ClassCounters::* member) {
    writer.start_family(name, help);
    for (std::size_t index = 0; index < kClassCount; ++index) {
      writer.add_sample({{"class", kClassNames[index]}}, engine.classes[index].*member);
    }
  };
  add_family("offered_packets_total", "Packets read from the TUN device.", &ClassCounters::offered_packets);
  add_family("offered_bytes_total", "Bytes read from the TUN device.", &ClassCounters::offered_bytes);
  add_family("acknowledged_packets_total", "Packets known to have reached a peer.",
             &ClassCounters::acknowledged_packets);
  add_family("delivered_packets_total", "Packets written to the TUN device.", &ClassCounters::delivered_packets);
  add_family("delivered_bytes_total", "Bytes written to the TUN device.", &ClassCounters::delivered_bytes);
  add_family("age_unverified_packets_total", "Delivered packets that may have been older than deadline_ms.",
             &ClassCounters::age_unverified_packets);
  writer.start_family("dropped_packets_total", "Packets that were not delivered.");
  for (std::size_t index = 0; index < kClassCount; ++index) {
    for (std::size_t reason = 0; reason < kDropReasonNames.size(); ++reason) {
      writer.add_sample({{"class", kClassNames[index]}, {"reason", kDropReasonNames[reason]}},
                        engine.classes[index].dropped_packets[reason]);
    }
  }
  writer.start_family("relay_dropped_frames_total", "Frames that did not leave on a hop of a relayed route.");
  for (std::size_t reason = 0; reason < kRelayDropNames.size(); ++reason) {
    writer.add_sample({{"reason", kRelayDropNames[reason]}}, engine.relay_drops[reason]);
  }
  writer.start_family("rejected_frames_total", "Received frames that were discarded.");
  for (std::size_t reason = 0; reason < kFrameErrorNames.size(); ++reason) {
    writer.add_sample({{"reason", kFrameErrorNames[reason]}}, engine.rejected_frames[reason]);
  }
}

void write_links(MetricWriter& writer, const std::vector<LinkStatus>& links) {
  writer.add_family("link_up", "Whether the interface or serial port is usable.", "link", links, &LinkStatus::is_up);
  writer.add_family("link_received_bytes_total", "Bytes received on the link.", "link", links,
                    &LinkStatus::received_bytes);
  writer.start_family("link_sent_bytes_total", "Bytes sent on the link, by what they were spent on.");
  for (const LinkStatus& link : links) {
    for (std::size_t use = 0; use < kByteUseNames.size(); ++use) {
      writer.add_sample({{"link", link.name}, {"use", kByteUseNames[use]}}, link.sent_bytes[use]);
    }
  }
}

void write_link_usages(MetricWriter& writer, const LinkUsages& usages) {
  writer.start_family("link_used_bytes", "Bytes of both directions on the metered link in this billing period.");
  for (const auto& [name, usage] : usages) writer.add_sample({{"link", name}}, usage.used_bytes);
  writer.start_family("link_allowance_bytes", "The limit of kestrel_link_used_bytes.");
  for (const auto& [name, usage] : usages) {
    if (usage.allowance_bytes > 0) writer.add_sample({{"link", name}}, usage.allowance_bytes);
  }
}

void write_peers(MetricWriter& writer, const Snapshot& snapshot) {
  const std::vector<PeerStatus>& peers = snapshot.engine.peers;
  const auto add_family = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.add_family(name, help, "peer", peers, get_value);
  };
  add_family("peer_connected", "Whether a session exists and some path is alive.", &PeerStatus::is_connected);
  add_family("peer_silence_seconds", "Time since the last authenticated frame.", &PeerStatus::silence);
  add_family("peer_clock_uncertainty_seconds", "By how much a packet's age may be overstated.",
             &PeerStatus::clock_uncertainty);
  add_family("peer_command_promise_holds", "Whether P1 holds: measured under traffic, and otherwise predicted.",
             [&](const PeerStatus& peer) { return snapshot.holds_command_promise(peer); });
  add_family("peer_delivered_command_ratio", "Share of recent commands that the peer delivered in time.",
             [&](const PeerStatus& peer) { return snapshot.get_verdict(peer).delivered_ratio; });
  add_family("peer_predicted_command_miss_ratio", "Predicted share of commands that miss their deadline.",
             &PeerStatus::predicted_command_miss_ratio);
  add_family("peer_usable_video_bytes_per_second", "Video rate that the links can carry to the peer.",
             [](const PeerStatus& peer) { return peer.usable_video_rate_kbit * kBytesPerKbit; });
  writer.start_family("peer_deadline_seconds", "Current deadline of a real-time class.");
  for (const PeerStatus& peer : peers) {
    for (std::size_t index = 0; index < kRealTimeClassCount; ++index) {
      writer.add_sample({{"peer", peer.name}, {"class", kClassNames[index]}}, peer.deadlines[index]);
    }
  }
  add_family("peer_guaranteed_command_age_seconds", "Age that no command delivered from the peer exceeds.",
             [](const PeerStatus& peer) { return peer.guaranteed_ages[to_index(TrafficClass::kCommand)]; });
  add_family("peer_incoming_video_state", "Of the worst stream from the peer: 0 flowing, 1 degraded, 2 stopped.",
             [](const PeerStatus& peer) {
               const std::optional<VideoState> state = judge_incoming_video(peer);
               return state ? std::optional(to_index(*state)) : std::nullopt;
             });
  writer.start_family("peer_dropped_packets_total", "Packets that were not delivered, for all reasons.");
  for (const PeerStatus& peer : peers) {
    for (std::size_t index = 0; index < kRealTimeClassCount; ++index) {
      const auto& counts = peer.classes[index].dropped_packets;
      writer.add_sample({{"peer", peer.name}, {"class", kClassNames[index]}},
                        std::reduce(counts.begin(), counts.end()));
    }
  }
}

void write_paths(MetricWriter& writer, const std::vector<PeerStatus>& peers) {
  const auto add_family = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_family(name, help);
    for (const PeerStatus& peer : peers) {
      // Two paths can share a name, as two routes through one relay do. A repeated series would fail the scrape, so
      // the name stands for its best path.
      const auto get_rank = [](const PathStatus& path) {
        return std::tuple(path.state == PathState::kAlive, path.state != PathState::kDead, path.send_rate_kbit);
      };
      std::map<std::string_view, const PathStatus*> best_paths;
      for (const PathStatus& path : peer.paths) {
        const PathStatus*& best = best_paths[path.link_name];
        if (best == nullptr || get_rank(path) > get_rank(*best)) best = &path;
      }
      for (const auto& [link_name, path] : best_paths) {
        writer.add_sample({{"peer", peer.name}, {"link", link_name}}, std::invoke(get_value, *path));
      }
    }
  };
  add_family("path_alive", "Whether the direction toward the peer is alive.",
             [](const PathStatus& path) { return path.state == PathState::kAlive; });
  add_family("path_answer_age_seconds", "Age of the newest acknowledged frame.", &PathStatus::answer_age);
  add_family("path_min_round_trip_seconds", "Minimum round-trip time.", &PathStatus::min_round_trip);
  add_family("path_queue_delay_seconds", "One-way queueing delay.", &PathStatus::queue_delay);
  add_family("path_radio_loss_ratio", "Loss attributed to the radio.", &PathStatus::radio_loss);
  add_family("path_congestion_loss_ratio", "Loss attributed to congestion.", &PathStatus::congestion_loss);
  add_family("path_send_bytes_per_second", "Send rate over the last second.",
             [](const PathStatus& path) { return path.send_rate_kbit * kBytesPerKbit; });
  add_family("path_allowed_bytes_per_second", "Limit set by the congestion controller.",
             [](const PathStatus& path) { return path.allowed_rate_kbit * kBytesPerKbit; });
}

// Applications choose the flows, so streams are aggregated by peer.
void write_streams(MetricWriter& writer, const std::vector<PeerStatus>& peers) {
  writer.start_family("streams", "Outgoing streams with the fec policy, by true protection.");
  for (const PeerStatus& peer : peers) {
    for (std::size_t index = 0; index < kProtectionNames.size() && !peer.streams.empty(); ++index) {
      writer.add_sample({{"peer", peer.name}, {"protection", kProtectionNames[index]}},
                        std::ranges::count(peer.streams, static_cast<Protection>(index), &StreamStatus::protection));
    }
  }
  const auto add_family = [&](std::string_view name, std::string_view help, auto aggregate_streams) {
    writer.start_family(name, help);
    for (const PeerStatus& peer : peers) {
      if (!peer.streams.empty()) writer.add_sample({{"peer", peer.name}}, aggregate_streams(peer.streams));
    }
  };
  const auto select_max = [](double StreamStatus::* member) {
    return [member](const auto& streams) { return (*std::ranges::max_element(streams, {}, member)).*member; };
  };
  add_family(
      "streams_below_minimum_protection", "Streams that cannot meet survive_link_loss.",
      [](const auto& streams) { return std::ranges::count(streams, false, &StreamStatus::meets_minimum_protection); });
  add_family("stream_min_usable_links", "Fewest links that meet the deadline, over the peer's streams.",
             [](const auto& streams) {
               return std::ranges::min_element(streams, {},
                                               [](const auto& stream) { return stream.usable_links.size(); })
                   ->usable_links.size();
             });
  add_family("stream_min_parity_ratio", "Lowest effective parity of the peer's streams.", [](const auto& streams) {
    return std::ranges::min_element(streams, {}, &StreamStatus::parity_ratio)->parity_ratio;
  });
  add_family("stream_max_predicted_miss_ratio", "Highest predicted frame miss ratio of the peer's streams.",
             select_max(&StreamStatus::predicted_miss_ratio));
  add_family("stream_max_measured_miss_ratio", "Highest measured frame miss ratio of the peer's streams.",
             select_max(&StreamStatus::measured_miss_ratio));
  add_family("stream_max_shed_ratio", "Highest share of shed frames of the peer's streams.",
             select_max(&StreamStatus::shed_ratio));
}

// Applications choose the streams, so a peer's are aggregated.
void write_summaries(MetricWriter& writer, const std::vector<NodeView>& nodes) {
  writer.add_family("reported_age_seconds", "Age of the peer's last summary.", "peer", nodes,
                    [](const NodeView& node) { return node.summary ? std::optional(node.summary_age) : std::nullopt; });
  const auto add_family = [&](std::string_view name, std::string_view help, auto add_samples) {
    writer.start_family(name, help);
    for (const NodeView& node : nodes) {
      if (node.is_summary_current) add_samples(node.name, *node.summary);
    }
  };
  add_family("reported_link_state", "Of the peer's own link: 0 alive, 1 unused, 2 silent, 3 down.",
             [&](const std::string& name, const NodeSummary& summary) {
               for (const ReportedLink& link : summary.links) {
                 writer.add_sample({{"peer", name}, {"link", link.name}}, to_index(link.state));
               }
             });
  const auto add_usage_family = [&](std::string_view family, std::string_view help, std::uint64_t LinkUsage::* member) {
    add_family(family, help, [&](const std::string& name, const NodeSummary& summary) {
      for (const ReportedLink& link : summary.links) {
        const std::uint64_t size = link.usage.value_or(LinkUsage()).*member;
        if (size > 0) writer.add_sample({{"peer", name}, {"link", link.name}}, size);
      }
    });
  };
  add_usage_family("reported_link_used_bytes", "The peer's kestrel_link_used_bytes.", &LinkUsage::used_bytes);
  add_usage_family("reported_link_allowance_bytes", "The peer's kestrel_link_allowance_bytes.",
                   &LinkUsage::allowance_bytes);
  add_family("reported_command_sources", "Nodes whose commands reach the peer mostly on this link of the peer.",
             [&](const std::string& name, const NodeSummary& summary) {
               std::map<std::string_view, std::size_t> counts;
               for (const ReportedCommands& commands : summary.commands) {
                 if (!commands.link.empty()) ++counts[commands.link];
               }
               for (const auto& [link, count] : counts) writer.add_sample({{"peer", name}, {"link", link}}, count);
             });
  add_family("reported_failing_command_peers", "Nodes for which the peer's commands miss their deadline.",
             [&](const std::string& name, const NodeSummary& summary) {
               writer.add_sample({{"peer", name}},
                                 std::ranges::count_if(summary.commands, &ReportedCommands::is_failing));
             });
  add_family("reported_streams", "Streams that the peer sends, by state and by the cause of shedding.",
             [&](const std::string& name, const NodeSummary& summary) {
               std::map<std::pair<std::string_view, std::string_view>, std::size_t> counts;
               for (const ReportedStream& stream : summary.streams) {
                 ++counts[{kVideoStateNames[to_index(stream.state)], kStreamCauseNames[to_index(stream.cause)]}];
               }
               for (const auto& [key, count] : counts) {
                 writer.add_sample({{"peer", name}, {"state", key.first}, {"cause", key.second}}, count);
               }
             });
  add_family("reported_incoming_video_state", "Of the worst stream to the peer: 0 flowing, 1 degraded, 2 stopped.",
             [&](const std::string& name, const NodeSummary& summary) {
               if (summary.incoming_streams.empty()) return;
               const auto worst =
                   std::ranges::max_element(summary.incoming_streams, {}, &ReportedIncomingStream::state);
               writer.add_sample({{"peer", name}}, to_index(worst->state));
             });
}

void write_host_drops(MetricWriter& writer, const FleetStatus& fleet) {
  writer.start_family("host_dropped_packets_total", "Packets that were lost between the engine and the host.");
  for (std::size_t reason = 0; reason < kHostDropNames.size(); ++reason) {
    writer.add_sample({{"reason", kHostDropNames[reason]}}, fleet.host_drops[reason]);
  }
  writer.start_family("possibly_late_packets_total", "Packets whose write to the host ended after their deadline.");
  writer.add_sample({}, fleet.late_write_count);
}

void write_bulk(MetricWriter& writer, const BulkStatus& bulk) {
  const BulkCounters& counters = bulk.counters;
  writer.add_scalar("bulk_store_available", "Whether the store is open for writing.", bulk.is_available);
  writer.add_scalar("bulk_disk_full", "Whether the store's file system is full.", bulk.is_disk_full);
  writer.add_scalar("bulk_max_bytes", "Quota of the store.", bulk.max_bytes);
  writer.add_scalar("bulk_used_bytes", "Bytes that count toward the quota.", bulk.used_bytes);
  writer.add_scalar("bulk_outbox_fill_ratio", "Reaches 1 when the quota leaves no room for a post.",
                    bulk.outbox_fill_ratio);
  const auto add_usage = [&](std::string_view name, std::string_view help, std::uint64_t MessageTotals::* member) {
    writer.start_family(name, help);
    writer.add_sample({{"state", "stored"}}, bulk.usage.stored.*member);
    writer.add_sample({{"state", "delivered"}}, bulk.usage.delivered.*member);
    writer.add_sample({{"state", "expired"}}, bulk.usage.expired.*member);
    writer.add_sample({{"state", "inbox"}}, bulk.usage.inbox.*member);
  };
  add_usage("bulk_held_messages", "Messages in the store.", &MessageTotals::count);
  add_usage("bulk_held_bytes", "Payload bytes in the store.", &MessageTotals::bytes);
  const auto add_events = [&](std::string_view name, std::string_view help, std::uint64_t MessageTotals::* member) {
    writer.start_family(name, help);
    writer.add_sample({{"event", "posted"}}, counters.posted.*member);
    writer.add_sample({{"event", "delivered"}}, counters.delivered.*member);
    writer.add_sample({{"event", "received"}}, counters.received.*member);
  };
  add_events("bulk_messages_total", "Messages posted, delivered and received.", &MessageTotals::count);
  add_events("bulk_payload_bytes_total", "Payload bytes posted, delivered and received.", &MessageTotals::bytes);
  writer.start_family("bulk_expired_messages_total", "Messages whose lifetime ended.");
  writer.add_sample({{"mailbox", "outbox"}}, counters.outbox_expired_count);
  writer.add_sample({{"mailbox", "inbox"}}, counters.inbox_expired_count);
  writer.start_family("bulk_refused_messages_total", "Posts that were refused.");
  writer.add_sample({{"reason", "storage"}}, counters.storage_refusal_count);
  writer.add_sample({{"reason", "backlog"}}, counters.backlog_refusal_count);
  writer.add_scalar("bulk_store_errors_total", "Failed store operations.", counters.store_error_count);
  writer.add_scalar("bulk_corrupt_stores_total", "Damaged stores that were repaired.", counters.corrupt_store_count);
  writer.add_scalar("bulk_lost_messages", "Messages lost with a damaged or deleted store, at least.", bulk.lost_count);
  writer.add_family("bulk_backlog_bytes", "Payload bytes that the peer has not committed.", "peer", bulk.peers,
                    [](const BulkPeerStatus& peer) { return peer.usage.stored.bytes; });
}

}  // namespace

std::string format_metrics(const Snapshot& snapshot) {
  MetricWriter writer;
  writer.start_family("node_info", "Name and version of this node.");
  writer.add_sample({{"node", snapshot.engine.name}, {"version", KESTREL_VERSION}}, 1);
  writer.add_scalar("uptime_seconds", "Time since the daemon started.", snapshot.uptime);
  writer.add_scalar("daemon_problems", "Refused reloads, keys that need a restart, and an unavailable dashboard.",
                    std::ranges::count(snapshot.daemon.problems, Topic::kDaemon, &Problem::topic));
  write_classes(writer, snapshot.engine);
  write_links(writer, snapshot.engine.links);
  write_link_usages(writer, snapshot.fleet->link_usages);
  write_peers(writer, snapshot);
  write_host_drops(writer, *snapshot.fleet);
  write_paths(writer, snapshot.engine.peers);
  write_streams(writer, snapshot.engine.peers);
  write_summaries(writer, snapshot.fleet->nodes);
  write_bulk(writer, snapshot.bulk);
  return writer.take_text();
}

}  // namespace kestrel
