// One run of `kestrel send` in virtual time.
#pragma once

#include <fcntl.h>

#include "fake_transport.hpp"
#include "files/sender.hpp"
#include "files/tree_walker.hpp"

namespace kestrel {

struct FakeCommand {
  explicit FakeCommand(const std::string& path) {
    const std::vector<std::string> paths = {path};
    for (TreeWalker walker(paths); const auto entry = walker.read_entry();) sender.add_file(entry->file);
  }

  void run_step(FileReceiver& receiver, TimePoint now) {
    sender.advance_transfers(now).value();
    transport.deliver_request(receiver, now);
  }

  FakeTransport transport;
  std::vector<FileOutcome> outcomes;
  FileSender sender{transport,
                    {.open_file = [](const OutgoingFile& file) { return open_path(file.path, O_RDONLY); },
                     .report_outcome = [this](const FileOutcome& outcome) { outcomes.push_back(outcome); }}};
};

}  // namespace kestrel
