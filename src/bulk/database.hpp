// An SQLite connection with cached statements.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "base/bytes.hpp"
#include "bulk/store_error.hpp"

struct sqlite3;
struct sqlite3_stmt;

namespace kestrel {

// One execution of a statement. A view is valid until the next fetch_row.
class Query {
 public:
  explicit Query(sqlite3_stmt* statement) : statement_(statement) {}
  Query(Query&& other) noexcept : statement_(std::exchange(other.statement_, nullptr)) {}
  ~Query();

  void bind_parameter(int index, std::uint64_t value);
  void bind_parameter(int index, std::string_view value);
  void bind_parameter(int index, ByteView value);
  // Binds each parameter to the column of `row` at the same position, or to NULL if there is none.
  void bind_columns(const Query& row);

  bool fetch_row();
  // A column past the last one reads as NULL, which is 0 or empty.
  [[nodiscard]] std::uint64_t get_integer(int column) const;
  [[nodiscard]] ByteView get_blob(int column) const;
  [[nodiscard]] std::string get_text(int column) const;

 private:
  sqlite3_stmt* statement_;
};

class Database {
 public:
  Database(const std::string& path, const char* vfs_name);

  void execute_script(const std::string& sql);

  // `sql` must be a string literal, because its address identifies the cached statement. The parameters must outlive
  // the query.
  template <typename... Parameters>
  Query start_query(const char* sql, const Parameters&... parameters) {
    Query query(get_statement(sql));
    [[maybe_unused]] int index = 0;
    (query.bind_parameter(++index, parameters), ...);
    return query;
  }

  template <typename... Parameters>
  void execute_statement(const char* sql, const Parameters&... parameters) {
    for (Query query = start_query(sql, parameters...); query.fetch_row();) {
    }
  }

  // Returns the first column of the first row, or 0.
  std::uint64_t query_integer(const char* sql);

  // Copies the write-ahead log into the database, and empties it. Call it after opening: the log may hold a commit
  // whose sync failed. Linux marks such pages clean, so they become durable only if they are written again.
  void flush_log();

  // Before a commit: extends the database file to `size`, so that the checkpoint of that commit needs no free space.
  void extend_file(std::uint64_t size);
  // Writes the transaction's modified pages to the log. Returns the number of page writes since the last call.
  std::uint64_t spill_pages();

  [[nodiscard]] bool has_uncommitted_writes() const;

 private:
  sqlite3_stmt* get_statement(const char* sql);

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::unordered_map<const char*, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace kestrel
