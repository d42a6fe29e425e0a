// A PeerOutbox and a FileReceiver in virtual time.
#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>

#include "fake_transport.hpp"
#include "files/peer_outbox.hpp"
#include "test_files.hpp"

namespace kestrel {

// The sender is "drone", and its outbox for "post" is `source`.
class OutboxFixture {
 public:
  OutboxFixture() {
    fs::create_directories(source);
    root = open_path(source.parent_path(), O_RDONLY | O_DIRECTORY);
    restart_sender();
  }

  // Unanswered requests and unread replies are lost.
  void restart_sender() {
    outbox.reset();
    transport = repeat_transport = nullptr;
    kept_files.emplace(context);
    kept_files->load_directory(kKeepDirectoryName);
    outbox.emplace(context, *kept_files, "post");
  }

  void restart_receiver() {
    receiver.emplace(inbox);
    transport->requests.clear();
    repeat_transport->requests.clear();
    ++repeat_transport->channel_generation;
  }

  void wipe_receiver() {
    restart_receiver();
    fs::remove_all(inbox);
  }

  void set_peers(std::vector<BulkPeer> peers) {
    context.peers = std::make_shared<std::vector<BulkPeer>>(std::move(peers));
    kept_files->update_owners();
  }

  // Scans as if every step followed an inotify event.
  void advance_sender() {
    now += step_duration;
    outbox->request_scan(now);
    outbox->handle_transport_change();
    outbox->run_step();
    kept_files->run_step();
  }

  void deliver_requests() {
    transport->deliver_request(*receiver, now);
    repeat_transport->deliver_request(*receiver, now);
  }

  void run_step() {
    advance_sender();
    deliver_requests();
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) run_step();
  }

  // As `GET /v1/files` does.
  PeerOutboxStatus refresh_status() {
    kept_files->restore_written_files();
    outbox->refresh_status();
    return outbox->get_status();
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 30s) {
    for (const TimePoint end_time = now + timeout; !condition(); run_step()) {
      if (now >= end_time) return false;
    }
    return true;
  }

  [[nodiscard]] bool drain_outbox(Duration timeout = 30s) {
    const auto is_drained = [&] {
      kept_files->restore_written_files();
      return read_tree(source).empty();
    };
    return run_until(is_drained, timeout);
  }

  void send_file(const std::string& name, std::string_view content) {
    write_test_file(source / name, content);
    EXPECT_TRUE(drain_outbox()) << name;
  }

  // Returns the sorted contents of the kept files.
  [[nodiscard]] std::vector<std::string> read_kept_files() const {
    std::vector<std::string> contents;
    for (const auto& [name, content] : read_tree(keep_directory)) {
      if (!name.ends_with(KeptSegment::kManifestName)) contents.push_back(content);
    }
    std::ranges::sort(contents);
    return contents;
  }

  // Removes and returns the files that have arrived.
  FileContents consume_files() {
    FileContents files = read_tree(received);
    for (const auto& [name, content] : files) fs::remove(received / name);
    return files;
  }

  TemporaryDirectory directory;
  fs::path source = directory.get_path() / "outbox/post";
  fs::path keep_directory = source.parent_path() / kKeepDirectoryName;
  fs::path inbox = directory.get_path() / "inbox";
  fs::path received = inbox / "drone";
  fs::path own_inbox = directory.get_path() / "own-inbox";
  FileDescriptor root;
  TimePoint now;
  WallTime initial_wall_time = std::chrono::system_clock::now() + 1h;  // Every file without a writer has settled.
  Duration step_duration = 100ms;
  std::vector<std::string> log_lines;
  FakeTransport* transport = nullptr;
  FakeTransport* repeat_transport = nullptr;
  OutboxContext context{.open_transport =
                            [this](const std::string&) {
                              auto new_transport = std::make_unique<FakeTransport>();
                              (transport == nullptr ? transport : repeat_transport) = new_transport.get();
                              return new_transport;
                            },
                        .root = root,
                        .inbox_directory = own_inbox,
                        .log_event = [this](std::string_view line) { log_lines.emplace_back(line); },
                        .watch_directory = [](const std::string&, const FileDescriptor&) {},
                        .read_time = [this] { return now; },
                        .read_wall_time = [this] { return initial_wall_time + now.time_since_epoch(); },
                        .peers = std::make_shared<std::vector<BulkPeer>>(1, BulkPeer{PeerId{1}, "post", {1}})};
  std::optional<FileReceiver> receiver{inbox};
  std::optional<KeptFiles> kept_files;
  std::optional<PeerOutbox> outbox;
};

// Returns once a new change time would differ from that of `path`, as it does after a file has settled.
inline void wait_for_new_change_time(const fs::path& path) {
  const TemporaryDirectory directory;
  const auto read_change_time = [](const fs::path& file_path) {
    return get_file_version(read_file_status(open_path(file_path, O_RDONLY))).change_time_ns;
  };
  do {
    write_test_file(directory.get_path() / "clock", "x");
  } while (read_change_time(directory.get_path() / "clock") <= read_change_time(path));
}

// As version 0.1 derives it.
inline FileId make_old_id(const fs::path& directory, const std::string& name) {
  const FileVersion version = get_file_version(read_file_status(open_path(directory / name, O_RDONLY)));
  return parse_file_id(format_hexadecimal(compute_hash(to_bytes(
      fmt::format("0 {} {} {} {}", version.size, version.modification_time_ns, version.change_time_ns, name)))));
}

// Keeps the size and the modification time, as a file system with coarse timestamps does.
inline void replace_keeping_time(const fs::path& path, std::string_view content) {
  const fs::path temporary_path = path.parent_path() / ".replacement";
  write_test_file(temporary_path, content);
  fs::last_write_time(temporary_path, fs::last_write_time(path));
  fs::rename(temporary_path, path);
}

}  // namespace kestrel
