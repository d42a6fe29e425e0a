// Holds the bodies that clients are still sending or receiving. A client sets that pace, so no request may wait for it:
// a body that does not fit in memory goes to a temporary file. See journal/http-server.md.
#pragma once

#include "api/http_server.hpp"
#include "api/memory_budget.hpp"
#include "base/file_descriptor.hpp"

namespace kestrel {

// Everything in this file is for the server's thread, and callbacks run there. The storage must outlive the bodies.
class BodyStorage {
 public:
  // Of each budget. No request body may be larger.
  static constexpr std::size_t kBudgetBytes = std::size_t{8} << 20;
  // A body up to this size is always in memory.
  static constexpr std::size_t kMaxUnreservedBytes = 4096;

  BodyStorage(std::filesystem::path directory, std::shared_ptr<TaskQueue> task_queue);
  ~BodyStorage();

 private:
  friend class IncomingBody;
  friend class OutgoingResponse;
  struct Thread;

  // Runs `job` on the storage's thread, so that a stalled disk does not stall the server.
  void run_job(std::function<Result<>()> job, std::function<void(Result<>)> on_done);
  // Creates `file` if it is closed. For the storage's thread.
  Result<> append_bytes(FileDescriptor& file, ByteView bytes) const;

  std::filesystem::path directory_;
  std::shared_ptr<TaskQueue> task_queue_;
  MemoryBudget transfer_budget_{kBudgetBytes};  // Held at a client's pace, so nothing waits for it.
  MemoryBudget load_budget_{kBudgetBytes};      // For complete request bodies that were in a file.
  std::unique_ptr<Thread> thread_;
};

// Accounts for one request's body. No callback runs after its destruction, and only one may be pending.
class IncomingBody : public std::enable_shared_from_this<IncomingBody> {
 public:
  explicit IncomingBody(BodyStorage& storage) : storage_(storage) {}

  // How many bytes to read from the socket at once.
  [[nodiscard]] std::size_t get_read_size() const;
  // Returns whether the caller may keep `size` bytes in memory. If not, it must pass them to write_bytes.
  bool try_reserve_memory(std::size_t size);
  void write_bytes(Bytes bytes, std::function<void(Result<>)> on_written);

  [[nodiscard]] bool has_file() const { return file_size_ > 0; }
  // Waits for memory, and returns the written bytes followed by `tail`.
  void load_bytes(Bytes tail, std::function<void(Result<Bytes>)> on_loaded);

 private:
  BodyStorage& storage_;
  std::vector<std::shared_ptr<MemoryBudget::Reservation>> reservations_;
  std::size_t reserved_size_ = 0;
  std::shared_ptr<FileDescriptor> file_;
  std::size_t file_size_ = 0;
};

// A response that any number of connections send from one copy.
class OutgoingResponse : public std::enable_shared_from_this<OutgoingResponse> {
 public:
  explicit OutgoingResponse(HttpResponse response);

  [[nodiscard]] int get_status() const { return status_; }
  [[nodiscard]] const HttpHeaders& get_headers() const { return headers_; }
  [[nodiscard]] std::size_t get_body_size() const { return body_size_; }
  [[nodiscard]] bool has_file_error() const { return has_file_error_; }

  // Returns some of the body from `offset`, possibly in `buffer`, or nothing if the file cannot be read.
  std::optional<ByteView> read_body(std::size_t offset, MutableByteView buffer) const;
  // For a body that a client does not take at once. Calls `on_stored` when `storage` accounts for it, which is never
  // if its file cannot be written. The body stays readable throughout.
  void move_to_storage(BodyStorage& storage, Task on_stored);

 private:
  void write_file(BodyStorage& storage);

  int status_;
  HttpHeaders headers_;
  std::size_t body_size_;
  std::shared_ptr<const Bytes> body_;  // Null once `file_` has it.
  std::shared_ptr<FileDescriptor> file_;
  std::shared_ptr<MemoryBudget::Reservation> reservation_;
  bool has_file_error_ = false;
  std::vector<Task> pending_callbacks_;
};

}  // namespace kestrel
