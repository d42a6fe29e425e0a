// Typed access to a TOML document, with errors that name the file, the line and the key.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace kestrel {

class TomlValue;

// A parsed file and the errors found in it. Reading continues after an error, so that one run reports them all.
class TomlDocument {
 public:
  static Result<TomlDocument> load(const std::filesystem::path& path);
  // `path` is used in errors and as the base of relative paths. If `text` was generated from that file, `source_lines`
  // holds the line of the file from which each line of `text` came.
  static Result<TomlDocument> parse(std::string_view text, const std::filesystem::path& path,
                                    std::vector<std::uint32_t> source_lines = {});

  // The document must not be moved while the value is in use.
  TomlValue get_root();
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Its paths are those of another host.
  [[nodiscard]] bool is_generated() const { return !source_lines_.empty(); }

  [[nodiscard]] std::uint32_t get_line(const toml::node& node) const;
  void add_error(std::uint32_t line, std::string_view key, std::string_view message);
  // After so many errors, further ones are ignored, and strings and lists read as absent.
  [[nodiscard]] bool is_abandoned() const { return errors_.size() >= kMaxErrorCount; }
  // Fails with the first errors, in order of line.
  [[nodiscard]] Result<> check_errors() const;

 private:
  static constexpr std::size_t kMaxErrorCount = 1000;

  std::filesystem::path path_;
  toml::table root_;
  std::vector<std::uint32_t> source_lines_;
  std::vector<std::pair<std::uint32_t, std::string>> errors_;
};

// A value that may be absent. Each getter returns nothing if the value is absent, and also reports an error if it is
// present but invalid.
class TomlValue {
 public:
  TomlValue(TomlDocument& document, const toml::node* node, std::string key, std::uint32_t line)
      : document_(&document), node_(node), key_(std::move(key)), line_(line) {}

  [[nodiscard]] bool is_present() const { return node_ != nullptr; }
  [[nodiscard]] const toml::node* get_node() const { return node_; }
  [[nodiscard]] std::uint32_t get_line() const { return line_; }

  // The message has the form "problem; remedy".
  template <typename... Arguments>
  void report_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    document_->add_error(line_, key_, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  [[nodiscard]] std::optional<std::string> get_string() const;
  [[nodiscard]] std::optional<bool> get_boolean() const;
  [[nodiscard]] std::optional<std::int64_t> get_integer(std::int64_t min_value, std::int64_t max_value) const;
  [[nodiscard]] std::optional<double> get_number(double min_value, double max_value) const;
  // Returns the index of the string in `choices`.
  [[nodiscard]] std::optional<std::size_t> get_choice(std::span<const std::string_view> choices) const;
  // Returns an absolute path. A relative one starts at the document's directory.
  [[nodiscard]] std::optional<std::filesystem::path> get_path() const;
  // The elements of an array. Any other value is a list of one.
  [[nodiscard]] std::vector<TomlValue> list_items() const;

 private:
  friend class TomlTable;

  TomlDocument* document_;
  const toml::node* node_;
  std::string key_;  // The dotted path from the root.
  std::uint32_t line_;
};

// An absent table is an empty one.
class TomlTable {
 public:
  // Reports each key that is not in `known_keys`.
  TomlTable(TomlValue value, std::span<const std::string_view> known_keys);
  TomlTable(TomlValue value, std::initializer_list<std::string_view> known_keys)
      : TomlTable(std::move(value), std::span(known_keys)) {}

  // Accepts any key.
  explicit TomlTable(TomlValue value);

  [[nodiscard]] bool is_present() const { return table_ != nullptr; }
  [[nodiscard]] std::uint32_t get_line() const { return value_.line_; }
  [[nodiscard]] std::vector<std::string_view> list_keys() const;
  [[nodiscard]] TomlValue find_value(std::string_view key) const;
  // Reports an absent key, with `example` as the value in the remedy.
  [[nodiscard]] TomlValue require_value(std::string_view key, std::string_view example) const;
  // Reports each of `keys` that is present.
  void reject_keys(std::initializer_list<std::string_view> keys, std::string_view reason) const;

 private:
  TomlValue value_;
  const toml::table* table_ = nullptr;
  std::set<std::string_view> misspelled_keys_;  // Reported already, so they are not also reported as absent.
};

// Returns `did you mean "NAME"?` if a candidate resembles `text`, and otherwise a list of the first candidates.
std::string suggest_alternative(std::string_view text, std::span<const std::string_view> candidates);

}  // namespace kestrel
