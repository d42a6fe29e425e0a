#include "bulk/database.hpp"

#include <fmt/core.h>
#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <system_error>

namespace kestrel {
namespace {

// Returns the errno of the last failed system call on the database or its log, or 0.
int get_file_error_number(sqlite3* connection) {
  for (const int pointer_operation : {SQLITE_FCNTL_FILE_POINTER, SQLITE_FCNTL_JOURNAL_POINTER}) {
    sqlite3_file* file = nullptr;
    int number = 0;
    sqlite3_file_control(connection, "main", pointer_operation, static_cast<void*>(&file));
    if (file != nullptr && file->pMethods != nullptr) {
      file->pMethods->xFileControl(file, SQLITE_FCNTL_LAST_ERRNO, &number);
    }
    if (number != 0) return number;
  }
  return 0;
}

void check_result(sqlite3* connection, int result) {
  if (result == SQLITE_OK) return;
  std::string message = sqlite3_errmsg(connection);
  if (result == SQLITE_FULL) throw StoreError(StoreFailure::kDiskFull, message);
  // After a failed sync the commit may still be in the log, so that case must not be reported as a refusal.
  const bool is_sync_error = sqlite3_extended_errcode(connection) == SQLITE_IOERR_FSYNC;
  const int number = sqlite3_system_errno(connection);
  // The statements are fixed and break no constraint, so the last two come from a damaged schema or index.
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB || result == SQLITE_CONSTRAINT || result == SQLITE_ERROR) {
    // SQLite also returns SQLITE_CORRUPT for a read that failed with EIO.
    const int read_error_number = get_file_error_number(connection);
    if (read_error_number == 0) report_corruption(message);
    throw StoreError(StoreFailure::kUnreadable,
                     fmt::format("disk I/O error ({})", std::generic_category().message(read_error_number)));
  }
  if (number != 0) message += fmt::format(" ({})", std::generic_category().message(number));
  throw StoreError(is_sync_error ? StoreFailure::kOther : classify_error_number(number), message);
}

// For a call that does not set the connection's error.
void check_file_result(sqlite3* connection, int result) {
  if (result == SQLITE_OK) return;
  throw StoreError(
      result == SQLITE_FULL ? StoreFailure::kDiskFull : classify_error_number(get_file_error_number(connection)),
      sqlite3_errstr(result));
}

}  // namespace

Query::~Query() { sqlite3_reset(statement_); }

void Query::bind_parameter(int index, std::uint64_t value) {
  check_result(sqlite3_db_handle(statement_), sqlite3_bind_int64(statement_, index, static_cast<sqlite3_int64>(value)));
}

// SQLite binds a null pointer as NULL, so an empty value needs another address.
void Query::bind_parameter(int index, std::string_view value) {
  check_result(sqlite3_db_handle(statement_), sqlite3_bind_text(statement_, index, value.empty() ? "" : value.data(),
                                                                static_cast<int>(value.size()), SQLITE_STATIC));
}

void Query::bind_parameter(int index, ByteView value) {
  const void* data = value.empty() ? static_cast<const void*>("") : value.data();
  check_result(sqlite3_db_handle(statement_),
               sqlite3_bind_blob(statement_, index, data, static_cast<int>(value.size()), SQLITE_STATIC));
}

void Query::bind_columns(const Query& row) {
  for (int index = 0; index < sqlite3_bind_parameter_count(statement_); ++index) {
    check_result(sqlite3_db_handle(statement_),
                 sqlite3_bind_value(statement_, index + 1, sqlite3_column_value(row.statement_, index)));
  }
}

bool Query::fetch_row() {
  const int result = sqlite3_step(statement_);
  if (result != SQLITE_ROW && result != SQLITE_DONE) check_result(sqlite3_db_handle(statement_), result);
  return result == SQLITE_ROW;
}

std::uint64_t Query::get_integer(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_, column));
}

ByteView Query::get_blob(int column) const {
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_, column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_, column))};
}

std::string Query::get_text(int column) const {
  const ByteView bytes = get_blob(column);
  return {bytes.begin(), bytes.end()};
}

Database::Database(const std::string& path, const char* vfs_name) : connection_(nullptr, sqlite3_close) {
  sqlite3* connection = nullptr;
  const int result = sqlite3_open_v2(path.c_str(), &connection,
                                     SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, vfs_name);
  connection_.reset(connection);
  check_result(connection, result);
  // Closing must not write: the file may be corrupt, and a close is then the same as a crash.
  check_result(connection, sqlite3_db_config(connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr));
}

void Database::execute_script(const std::string& sql) {
  check_result(connection_.get(), sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

std::uint64_t Database::query_integer(const char* sql) {
  Query query = start_query(sql);
  return query.fetch_row() ? query.get_integer(0) : 0;
}

void Database::flush_log() { execute_statement("PRAGMA wal_checkpoint(TRUNCATE)"); }

void Database::extend_file(std::uint64_t size) {
  constexpr std::array<std::uint8_t, 32768> kZeros{};
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
  const auto end = static_cast<sqlite3_int64>(size);
  sqlite3_int64 offset = 0;
  int result = file->pMethods->xFileSize(file, &offset);
  for (; result == SQLITE_OK && offset < end; offset += std::ssize(kZeros)) {
    const auto write_size = static_cast<int>(std::min<sqlite3_int64>(end - offset, std::ssize(kZeros)));
    result = file->pMethods->xWrite(file, kZeros.data(), write_size, offset);
  }
  check_file_result(connection_.get(), result);
}

std::uint64_t Database::spill_pages() {
  check_file_result(connection_.get(), sqlite3_db_cacheflush(connection_.get()));
  int page_count = 0;
  int max_page_count = 0;
  sqlite3_db_status(connection_.get(), SQLITE_DBSTATUS_CACHE_WRITE, &page_count, &max_page_count, 1);
  return page_count;
}

bool Database::has_uncommitted_writes() const {
  return sqlite3_txn_state(connection_.get(), nullptr) == SQLITE_TXN_WRITE;
}

sqlite3_stmt* Database::get_statement(const char* sql) {
  auto& statement = statements_.try_emplace(sql, nullptr, sqlite3_finalize).first->second;
  if (!statement) {
    sqlite3_stmt* prepared = nullptr;
    check_result(connection_.get(), sqlite3_prepare_v2(connection_.get(), sql, -1, &prepared, nullptr));
    statement.reset(prepared);
  }
  return statement.get();
}

}  // namespace kestrel
