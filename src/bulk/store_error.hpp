// The failure of a store or of its volume.
#pragma once

#include <cerrno>
#include <cstdint>
#include <stdexcept>
#include <string>

namespace kestrel {

// kCorrupt means that bytes were read and are wrong. A read that fails is kUnreadable.
enum class StoreFailure : std::uint8_t { kDiskFull, kCorrupt, kUnreadable, kOther };

// Caught by BulkCore, which discards the connection and everything derived from it. Never leaves this module.
class StoreError : public std::runtime_error {
 public:
  StoreError(StoreFailure failure, const std::string& message) : std::runtime_error(message), failure_(failure) {}
  [[nodiscard]] StoreFailure get_failure() const { return failure_; }

 private:
  StoreFailure failure_;
};

[[noreturn]] inline void report_corruption(const std::string& message) {
  throw StoreError(StoreFailure::kCorrupt, message);
}

// Returns false if `action` met corruption.
template <typename Action>
bool try_reading(const Action& action) {
  try {
    action();
    return true;
  } catch (const StoreError& error) {
    if (error.get_failure() != StoreFailure::kCorrupt) throw;
    return false;
  }
}

constexpr StoreFailure classify_error_number(int number) {
  return number == ENOSPC || number == EDQUOT ? StoreFailure::kDiskFull : StoreFailure::kOther;
}

}  // namespace kestrel
