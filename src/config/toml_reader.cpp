#include "config/toml_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "config/text_file.hpp"
#include "config/toml_limits.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxReportedErrors = 20;
constexpr std::size_t kMaxListedCandidates = 16;
constexpr std::size_t kMaxComparedLength = 128;

// The Levenshtein distance, with a transposition as one edit and ignoring case.
std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  const auto is_equal = [&](std::size_t row, std::size_t column) {
    return std::tolower(static_cast<unsigned char>(left[row - 1])) ==
           std::tolower(static_cast<unsigned char>(right[column - 1]));
  };
  std::vector<std::size_t> current(right.size() + 1);
  std::iota(current.begin(), current.end(), 0);
  auto previous = current;
  auto before_previous = current;
  for (std::size_t row = 1; row <= left.size(); ++row) {
    before_previous.swap(previous);
    previous.swap(current);
    current[0] = row;
    for (std::size_t column = 1; column <= right.size(); ++column) {
      current[column] = std::min(
          {previous[column] + 1, current[column - 1] + 1, previous[column - 1] + (is_equal(row, column) ? 0 : 1)});
      if (row > 1 && column > 1 && is_equal(row, column - 1) && is_equal(row - 1, column)) {
        current[column] = std::min(current[column], before_previous[column - 2] + 1);
      }
    }
  }
  return current.back();
}

std::optional<std::string_view> find_similar(std::string_view text, std::span<const std::string_view> candidates) {
  if (text.size() > kMaxComparedLength) return std::nullopt;
  std::optional<std::string_view> best_candidate;
  std::size_t best_distance = SIZE_MAX;
  for (const std::string_view candidate : candidates) {
    const std::size_t distance = compute_edit_distance(text, candidate);
    const bool is_prefix = text.size() >= 3 && (candidate.starts_with(text) || text.starts_with(candidate));
    if (distance < best_distance && (is_prefix || distance <= std::max<std::size_t>(1, candidate.size() / 3))) {
      best_candidate = candidate;
      best_distance = distance;
    }
  }
  return best_candidate;
}

std::string_view describe_type(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_array()) return "a list";
  if (node.is_string()) return "a string";
  if (node.is_integer()) return "an integer";
  if (node.is_floating_point()) return "a decimal number";
  return node.is_boolean() ? "a boolean" : "a date or time";
}

std::string join_keys(std::string_view parent, std::string_view key) {
  const bool is_bare = std::ranges::all_of(
      key, [](unsigned char character) { return std::isalnum(character) || character == '_' || character == '-'; });
  const std::string text = is_bare ? std::string(key) : fmt::format("{:?}", key);
  return parent.empty() ? text : fmt::format("{}.{}", parent, text);
}

// Returns the text before the first "=" of a line, if it is a bare key.
std::string_view find_key_on_line(std::string_view text, std::uint32_t line) {
  for (; line > 1; --line) text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  const std::size_t key_size = text.find_first_not_of("abcdefghijklmnopqrstuvwxyz_");
  const std::size_t next = text.find_first_not_of(" \t", key_size);
  return next != std::string_view::npos && text[next] == '=' ? text.substr(0, key_size) : std::string_view();
}

// Editors and web pages also leave spaces that are not ASCII.
bool has_outer_whitespace(std::string_view text) {
  constexpr std::array kSpaces = {" ", "\t", "\r", "\n", "\u00a0", "\u200b", "\u202f", "\u3000", "\ufeff"};
  return std::ranges::any_of(kSpaces,
                             [&](const char* space) { return text.starts_with(space) || text.ends_with(space); });
}

// Follows the symbolic links that exist now. A path that cannot be resolved is empty.
std::filesystem::path resolve_directory(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::weakly_canonical(path, error) / "";
}

}  // namespace

std::string suggest_alternative(std::string_view text, std::span<const std::string_view> candidates) {
  candidates = candidates.first(std::min(candidates.size(), std::size_t{64}));
  if (const auto similar = find_similar(text, candidates)) return fmt::format("did you mean {:?}?", *similar);
  if (candidates.empty()) return "none is defined";
  return fmt::format("use one of {}{}",
                     fmt::join(candidates.first(std::min(candidates.size(), kMaxListedCandidates)), ", "),
                     candidates.size() > kMaxListedCandidates ? ", ..." : "");
}

Result<TomlDocument> TomlDocument::load(const std::filesystem::path& path) {
  return read_text_file(path).and_then([&](const std::string& text) { return parse(text, path); });
}

Result<TomlDocument> TomlDocument::parse(std::string_view text, const std::filesystem::path& path,
                                         std::vector<std::uint32_t> source_lines) {
  if (const Result<> result = check_toml_limits(text); !result) {
    return make_error("{}:{}", path.string(), result.error().message);
  }
  TomlDocument document;
  document.source_lines_ = std::move(source_lines);
  document.path_ = path;
  try {
    document.root_ = toml::parse(text);
  } catch (const toml::parse_error& error) {
    const auto position = error.source().begin;
    const std::string_view key = text.empty() ? "" : find_key_on_line(text, position.line);
    return make_error(
        "{}:{}: {}{}{}; correct the TOML syntax at column {} (the file is UTF-8, and a string needs \"straight "
        "quotes\")",
        path.string(), position.line, key, key.empty() ? "" : ": ", error.description(), position.column);
  }
  return document;
}

TomlValue TomlDocument::get_root() { return {*this, &root_, "", 1}; }

std::uint32_t TomlDocument::get_line(const toml::node& node) const {
  const std::uint32_t line = node.source().begin.line;
  return line - 1 < source_lines_.size() ? source_lines_[line - 1] : line;
}

void TomlDocument::add_error(std::uint32_t line, std::string_view key, std::string_view message) {
  if (!is_abandoned()) errors_.emplace_back(line, fmt::format("{}:{}: {}: {}", path_.string(), line, key, message));
}

Result<> TomlDocument::check_errors() const {
  if (errors_.empty()) return {};
  auto errors = errors_;
  std::ranges::sort(errors);
  std::vector<std::string> lines;
  for (auto& error : std::span(errors).first(std::min(errors.size(), kMaxReportedErrors))) {
    lines.push_back(std::move(error.second));
  }
  if (errors.size() > lines.size()) {
    lines.push_back(
        fmt::format("and {}{} more errors", is_abandoned() ? "at least " : "", errors.size() - lines.size()));
  }
  return make_error("{}", fmt::join(lines, "\n"));
}

std::optional<std::string> TomlValue::get_string() const {
  if (!node_ || document_->is_abandoned()) return std::nullopt;
  auto text = node_->value_exact<std::string>();
  if (!text) {
    report_error("is {}; write a string in double quotes", describe_type(*node_));
  } else if (text->find('\0') != std::string::npos) {
    report_error("contains a NUL character; remove it");
    return std::nullopt;
  }
  return text;
}

std::optional<bool> TomlValue::get_boolean() const {
  if (!node_) return std::nullopt;
  const auto value = node_->value_exact<bool>();
  if (!value) report_error("is {}; write true or false, without quotes", describe_type(*node_));
  return value;
}

std::optional<std::int64_t> TomlValue::get_integer(std::int64_t min_value, std::int64_t max_value) const {
  if (!node_) return std::nullopt;
  const auto value = node_->is_number() ? node_->value<std::int64_t>() : std::nullopt;
  if (value && *value >= min_value && *value <= max_value) return value;
  const std::string problem =
      value ? fmt::format("{} is out of range", *value) : fmt::format("is {}", describe_type(*node_));
  report_error("{}; write an integer from {} to {}{}", problem, min_value, max_value,
               node_->is_string() ? ", without quotes" : "");
  return std::nullopt;
}

std::optional<double> TomlValue::get_number(double min_value, double max_value) const {
  if (!node_) return std::nullopt;
  const auto value = node_->is_number() ? node_->value<double>() : std::nullopt;
  if (value && *value >= min_value && *value <= max_value) return value;
  const std::string problem =
      value ? fmt::format("{} is out of range", *value) : fmt::format("is {}", describe_type(*node_));
  report_error("{}; write a number from {} to {}{}", problem, min_value, max_value,
               node_->is_string() ? ", without quotes" : "");
  return std::nullopt;
}

std::optional<std::size_t> TomlValue::get_choice(std::span<const std::string_view> choices) const {
  const auto text = get_string();
  if (!text) return std::nullopt;
  const auto match = std::ranges::find(choices, *text);
  if (match != choices.end()) return match - choices.begin();
  report_error("{:?} is not a valid value; {}", *text, suggest_alternative(*text, choices));
  return std::nullopt;
}

std::optional<std::filesystem::path> TomlValue::get_path() const {
  const auto text = get_string();
  if (!text) return std::nullopt;
  if (text->empty() || text->starts_with('~')) {
    report_error("{:?} is not a path (\"~\" is not expanded); write an absolute path", *text);
    return std::nullopt;
  }
  if (has_outer_whitespace(*text)) {
    report_error(R"({:?} starts or ends with whitespace; remove it, or add "./" before or "/" after it)", *text);
    return std::nullopt;
  }
  const std::filesystem::path path = std::filesystem::absolute(document_->get_path()).parent_path() / *text;
  std::filesystem::path normal_path = path.lexically_normal();
  if (const auto target = resolve_directory(path);
      !document_->is_generated() && target != resolve_directory(normal_path)) {
    report_error(R"({:?} has ".." after a symbolic link, so it may mean {:?} or {:?}; write the one in use)", *text,
                 normal_path.string(), target.string());
    return std::nullopt;
  }
  return normal_path;
}

std::vector<TomlValue> TomlValue::list_items() const {
  if (!node_ || document_->is_abandoned()) return {};
  if (!node_->is_array()) return {*this};
  std::vector<TomlValue> items;
  for (const toml::node& item : *node_->as_array()) {
    items.emplace_back(*document_, &item, key_, document_->get_line(item));
  }
  return items;
}

TomlTable::TomlTable(TomlValue value) : value_(std::move(value)) {
  if (!value_.node_) return;
  table_ = value_.node_->as_table();
  if (!table_) {
    value_.report_error("is {}; write a table, with one [header] or with {{ braces }}", describe_type(*value_.node_));
  }
}

TomlTable::TomlTable(TomlValue value, std::span<const std::string_view> known_keys) : TomlTable(std::move(value)) {
  for (const std::string_view key : list_keys()) {
    if (value_.document_->is_abandoned()) return;
    if (std::ranges::find(known_keys, key) != known_keys.end()) continue;
    if (const auto similar = find_similar(key, known_keys)) misspelled_keys_.insert(*similar);
    find_value(key).report_error("unknown key; {}", suggest_alternative(key, known_keys));
  }
}

std::vector<std::string_view> TomlTable::list_keys() const {
  std::vector<std::string_view> keys;
  if (!table_) return keys;
  for (const auto& entry : *table_) keys.push_back(entry.first.str());
  return keys;
}

TomlValue TomlTable::find_value(std::string_view key) const {
  const toml::node* node = table_ ? table_->get(key) : nullptr;
  return {*value_.document_, node, join_keys(value_.key_, key),
          node ? value_.document_->get_line(*node) : value_.line_};
}

TomlValue TomlTable::require_value(std::string_view key, std::string_view example) const {
  TomlValue value = find_value(key);
  const bool is_reported = misspelled_keys_.contains(key) || (value_.is_present() && !table_);
  if (!value.is_present() && !is_reported) value.report_error("is missing; add {} = {}", key, example);
  return value;
}

void TomlTable::reject_keys(std::initializer_list<std::string_view> keys, std::string_view reason) const {
  for (const std::string_view key : keys) {
    if (const TomlValue value = find_value(key); value.is_present()) value.report_error("{}; remove it", reason);
  }
}

}  // namespace kestrel
