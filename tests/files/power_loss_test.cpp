// Recovers the receiver from the disk image at every sync and after every request. In an image, the directory entries
// and the contents are each either current, as after a kill, or as of their last sync.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "files/receiver.hpp"
#include "sync_interceptor.hpp"
#include "test_files.hpp"

namespace kestrel {
namespace {

struct DiskImage {
  FileContents contents;
  std::size_t acknowledged_count = 0;  // The sender repeats the later requests.
};

// As in a journaling file system, the sync of one directory makes the entries of all durable.
class DiskRecorder {
 public:
  explicit DiskRecorder(fs::path root) : root_(std::move(root)) {}

  void record_images(std::size_t acknowledged_count) {
    for (const Entries& entries : {read_entries(), durable_entries_}) {
      DiskImage current{{}, acknowledged_count};
      DiskImage synced = current;
      DiskImage torn = current;
      for (const auto& [name, inode] : entries) {
        current.contents[name] = read_content(inode);
        synced.contents[name] = torn.contents[name] = durable_contents_[inode];
        torn.contents[name].resize(current.contents[name].size());
      }
      images.insert(images.end(), {current, synced, torn});
    }
  }

  void apply_sync(int descriptor) {
    const Entries entries = read_entries();
    struct stat status{};
    const bool is_total = fstat(descriptor, &status) < 0;
    if (is_total || S_ISDIR(status.st_mode)) durable_entries_ = entries;
    for (const auto& [name, inode] : entries) {
      if (is_total || inode == status.st_ino) durable_contents_[inode] = read_content(inode);
    }
  }

  std::vector<DiskImage> images;

 private:
  using Entries = std::map<std::string, ino_t>;

  Entries read_entries() {
    Entries entries;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root_)) {
      if (!entry.is_regular_file()) continue;
      FileDescriptor file = open_path(entry.path(), O_RDONLY);
      const ino_t inode = entries[entry.path().lexically_relative(root_)] = read_file_status(file).st_ino;
      open_files_.emplace(inode, std::move(file));
    }
    return entries;
  }

  std::string read_content(ino_t inode) {
    return read_test_file(fmt::format("/proc/self/fd/{}", open_files_.at(inode).get_number()));
  }

  fs::path root_;
  std::map<ino_t, FileDescriptor> open_files_;  // Keeps deleted files readable and their inode numbers unique.
  Entries durable_entries_;
  std::map<ino_t, std::string> durable_contents_;
};

class PowerLossTest : public testing::Test {
 protected:
  PowerLossTest() {
    const std::string& large = files_["logs/large"] = make_random_text(3000);
    requests_ = {{make_data_record(1, "logs/large", large, 0, 1000)},
                 {make_data_record(2, "single", files_["single"] = "one")},
                 {make_data_record(1, "logs/large", large, 1000, 1000)},
                 {},
                 {make_data_record(1, "logs/large", large, 2000)}};
    for (std::uint8_t id = 10; id < 22; ++id) {
      const auto entry = files_.emplace(fmt::format("small/{}/file", id), make_random_text(id, id)).first;
      requests_[3].push_back(make_data_record(id, entry->first, entry->second));
    }
  }

  // Omits the sync with index `omitted_index`, if there is one.
  std::vector<DiskImage> record_images(int omitted_index = -1) {
    const TemporaryDirectory inbox;
    DiskRecorder recorder(inbox.get_path());
    FileReceiver receiver(inbox.get_path());
    std::size_t count = 0;
    int sync_index = 0;
    handle_sync = [&](int descriptor) {
      recorder.record_images(count);
      if (sync_index++ != omitted_index) recorder.apply_sync(descriptor);
      return 0;
    };
    for (const std::vector<FileRecord>& records : requests_) {
      receiver.apply_records("drone", records);
      recorder.record_images(++count);
    }
    handle_sync = {};
    sync_count_ = sync_index;
    return recorder.images;
  }

  // An application consumes the published files before the receiver restarts, so a repetition would be visible.
  bool recovers_every_file_once(const DiskImage& image) {
    const TemporaryDirectory inbox;
    for (const auto& [name, content] : image.contents) write_test_file(inbox.get_path() / name, content);
    FileContents received = read_tree(inbox.get_path() / "drone");
    fs::remove_all(inbox.get_path() / "drone");
    FileReceiver receiver(inbox.get_path());
    for (const auto& records : std::span(requests_).subspan(image.acknowledged_count)) {
      receiver.apply_records("drone", records);
    }
    FileContents later = read_tree(inbox.get_path() / "drone");
    received.merge(later);
    // A sender that has lost the replies may send everything again.
    fs::remove_all(inbox.get_path() / "drone");
    for (const auto& records : requests_) receiver.apply_records("drone", records);
    return later.empty() && received == files_ && read_tree(inbox.get_path() / "drone").empty();
  }

  FileContents files_;
  std::vector<std::vector<FileRecord>> requests_;
  int sync_count_ = 0;
};

TEST_F(PowerLossTest, EveryImageRecovers) {
  const std::vector<DiskImage> images = record_images();
  ASSERT_GT(sync_count_, 15);
  for (std::size_t index = 0; index < images.size(); ++index) {
    ASSERT_TRUE(recovers_every_file_once(images[index])) << "image " << index;
  }
}

// The last request syncs the contents, the ledger and three directories.
TEST_F(PowerLossTest, DetectsAMissingSync) {
  record_images();
  for (const int index : {sync_count_ - 5, sync_count_ - 4}) {
    const std::vector<DiskImage> images = record_images(index);
    EXPECT_FALSE(std::all_of(images.rbegin(), images.rend(),
                             [&](const DiskImage& image) { return recovers_every_file_once(image); }))
        << "sync " << index;
  }
}

}  // namespace
}  // namespace kestrel
