#include "api/body_storage.hpp"

#include <fcntl.h>

#include <algorithm>
#include <cstdlib>
#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace kestrel {
namespace {

constexpr std::size_t kMemoryReadBytes = 65536;
// No budget counts the bytes on their way to a file, and every connection can have some.
constexpr std::size_t kFileReadBytes = 16384;
// A client that is not slow takes a response in this time, which saves writing it to a file.
constexpr Duration kResponseFileDelay = 50ms;

bool read_file_range(const FileDescriptor& file, std::size_t offset, MutableByteView output) {
  return pread(file.get_number(), output.data(), output.size(), static_cast<off_t>(offset)) == std::ssize(output);
}

}  // namespace

struct BodyStorage::Thread {
  boost::asio::thread_pool pool{1};
};

BodyStorage::BodyStorage(std::filesystem::path directory, std::shared_ptr<TaskQueue> task_queue)
    : directory_(std::move(directory)), task_queue_(std::move(task_queue)) {}

BodyStorage::~BodyStorage() = default;

void BodyStorage::run_job(std::function<Result<>()> job, std::function<void(Result<>)> on_done) {
  try {
    if (!thread_) thread_ = std::make_unique<Thread>();
  } catch (const std::runtime_error& error) {
    return task_queue_->post_task(std::bind_front(on_done, make_error("cannot start a thread: {}", error.what())));
  }
  boost::asio::post(thread_->pool, [this, job = std::move(job), on_done = std::move(on_done)]() mutable {
    task_queue_->post_task(std::bind_front(std::move(on_done), std::exchange(job, nullptr)()));
  });
}

Result<> BodyStorage::append_bytes(FileDescriptor& file, ByteView bytes) const {
  if (!file.is_open()) {
    std::string path = directory_ / ".body-XXXXXX";
    file = FileDescriptor(mkostemp(path.data(), O_CLOEXEC));
    if (!file.is_open()) return make_system_error("cannot create a temporary file in {:?}", directory_.native());
    unlink(path.c_str());
  }
  while (!bytes.empty()) {
    const ssize_t size = write(file.get_number(), bytes.data(), bytes.size());
    if (size < 0) return make_system_error("cannot write a temporary file in {:?}", directory_.native());
    bytes = bytes.subspan(size);
  }
  return {};
}

std::size_t IncomingBody::get_read_size() const {
  return has_file() || storage_.transfer_budget_.get_available_size() < kMemoryReadBytes ? kFileReadBytes
                                                                                         : kMemoryReadBytes;
}

bool IncomingBody::try_reserve_memory(std::size_t size) {
  if (size <= reserved_size_ + BodyStorage::kMaxUnreservedBytes) return true;
  if (has_file() || size - reserved_size_ > storage_.transfer_budget_.get_available_size()) return false;
  reservations_.push_back(storage_.transfer_budget_.reserve_bytes(size - std::exchange(reserved_size_, size), [] {}));
  return true;
}

void IncomingBody::write_bytes(Bytes bytes, std::function<void(Result<>)> on_written) {
  if (!file_) file_ = std::make_shared<FileDescriptor>();
  file_size_ += bytes.size();
  storage_.run_job(
      [&storage = storage_, file = file_, bytes = std::move(bytes)] { return storage.append_bytes(*file, bytes); },
      [weak = weak_from_this(), on_written = std::move(on_written)](Result<> result) {
        const auto self = weak.lock();
        if (!self) return;
        self->reservations_.clear();
        self->reserved_size_ = 0;
        on_written(std::move(result));
      });
}

void IncomingBody::load_bytes(Bytes tail, std::function<void(Result<Bytes>)> on_loaded) {
  const auto body = std::make_shared<Bytes>();
  const std::size_t size = file_size_ + tail.size();
  const auto read_file = [body, size, file = std::exchange(file_, nullptr), tail = std::move(tail)]() -> Result<> {
    body->resize(size);
    copy_bytes(tail, MutableByteView(*body).last(tail.size()));
    if (read_file_range(*file, 0, MutableByteView(*body).first(size - tail.size()))) return {};
    return make_system_error("cannot read a temporary file");
  };
  const auto handle_result = [weak = weak_from_this(), body, on_loaded = std::move(on_loaded)](Result<> result) {
    if (const auto self = weak.lock()) on_loaded(result.map([&] { return std::move(*body); }));
  };
  reservations_.push_back(storage_.load_budget_.reserve_bytes(
      size, [&storage = storage_, read_file, handle_result] { storage.run_job(read_file, handle_result); }));
}

OutgoingResponse::OutgoingResponse(HttpResponse response)
    : status_(response.status),
      headers_(std::move(response.headers)),
      body_size_(response.body.size()),
      body_(std::make_shared<const Bytes>(std::move(response.body))) {}

std::optional<ByteView> OutgoingResponse::read_body(std::size_t offset, MutableByteView buffer) const {
  if (body_) return ByteView(*body_).subspan(offset);
  buffer = buffer.first(std::min(buffer.size(), body_size_ - offset));
  return read_file_range(*file_, offset, buffer) ? std::optional<ByteView>(buffer) : std::nullopt;
}

void OutgoingResponse::move_to_storage(BodyStorage& storage, Task on_stored) {
  if (!body_ || reservation_ || body_size_ <= BodyStorage::kMaxUnreservedBytes) return on_stored();
  if (pending_callbacks_.empty() && body_size_ <= storage.transfer_budget_.get_available_size()) {
    reservation_ = storage.transfer_budget_.reserve_bytes(body_size_, [] {});
    return on_stored();
  }
  pending_callbacks_.push_back(std::move(on_stored));
  if (pending_callbacks_.size() > 1) return;
  storage.task_queue_->post_delayed_task(kResponseFileDelay, [weak = weak_from_this(), &storage] {
    if (const auto self = weak.lock()) self->write_file(storage);
  });
}

void OutgoingResponse::write_file(BodyStorage& storage) {
  file_ = std::make_shared<FileDescriptor>();
  storage.run_job(
      [&storage, file = file_, weak_body = std::weak_ptr(body_)] {
        const auto body = weak_body.lock();
        return body ? storage.append_bytes(*file, *body) : Result<>();
      },
      [weak = weak_from_this()](const Result<>& result) {
        const auto self = weak.lock();
        if (!self) return;
        self->has_file_error_ = !result;
        if (!result) return;
        self->body_.reset();
        for (const Task& callback : std::exchange(self->pending_callbacks_, {})) callback();
      });
}

}  // namespace kestrel
