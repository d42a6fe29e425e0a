// A PeerOutbox and a FileReceiver in virtual time.
#pragma once

#include <fcntl.h>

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
    outbox.emplace(context, "post");
  }

  void restart_receiver() {
    receiver.emplace(inbox);
    transport->requests.clear();
  }

  // Scans as if every step followed an inotify event.
  void advance_sender() {
    now += step_duration;
    outbox->request_scan(now);
    outbox->handle_transport_change();
    outbox->run_step();
  }

  void run_step() {
    advance_sender();
    transport->deliver_request(*receiver, now);
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 30s) {
    for (const TimePoint end_time = now + timeout; !condition(); run_step()) {
      if (now >= end_time) return false;
    }
    return true;
  }

  [[nodiscard]] bool drain_outbox(Duration timeout = 30s) {
    return run_until([&] { return read_tree(source).empty(); }, timeout);
  }

  // Removes and returns the files that have arrived.
  FileContents consume_files() {
    FileContents files = read_tree(received);
    for (const auto& [name, content] : files) fs::remove(received / name);
    return files;
  }

  TemporaryDirectory directory;
  fs::path source = directory.get_path() / "outbox/post";
  fs::path inbox = directory.get_path() / "inbox";
  fs::path received = inbox / "drone";
  fs::path own_inbox = directory.get_path() / "own-inbox";
  FileDescriptor root;
  TimePoint now;
  Duration step_duration = 100ms;
  std::vector<std::string> log_lines;
  FakeTransport* transport = nullptr;
  OutboxContext context{.open_transport =
                            [this](const std::string&) {
                              auto new_transport = std::make_unique<FakeTransport>();
                              transport = new_transport.get();
                              return new_transport;
                            },
                        .root = root,
                        .inbox_directory = own_inbox,
                        .log_event = [this](std::string_view line) { log_lines.emplace_back(line); },
                        .watch_directory = [](const std::string&, const FileDescriptor&) {},
                        .read_time = [this] { return now; },
                        // Every file without a writer has settled.
                        .read_wall_time = [] { return std::chrono::system_clock::now() + 1h; }};
  std::optional<FileReceiver> receiver{inbox};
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
