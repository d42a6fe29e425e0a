#include "path/mtu_prober.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

// At 30% loss, chance produces this many reports in a row less than once in 100,000.
constexpr int kBlackHoleReportCount = 10;
constexpr int kProbesPerSize = 6;
constexpr std::size_t kSearchResolution = 16;
constexpr Duration kSearchInterval = 30s;
// Leaves time for a small frame whose report shows the loss of the last probe.
constexpr Duration kCheckSpacing = 150ms;

}  // namespace

void MtuProber::set_link_mtu(std::size_t mtu) {
  if (mtu == link_mtu_) return;
  *this = {};
  link_mtu_ = mtu_ = mtu;
}

void MtuProber::request_check(std::size_t wire_size, TimePoint now) {
  if (mtu_ < link_mtu_ || check_count_ > 0) return;
  check_size_ = std::min(wire_size, mtu_);
  check_count_ = 2 * kBlackHoleReportCount;
  probe_time_ = now;
}

void MtuProber::add_outcome(std::size_t wire_size, bool is_lost) {
  if (is_lost) {
    if (wire_size <= kMinMtu || wire_size > mtu_) return;
    smallest_lost_size_ = std::min(smallest_lost_size_.value_or(wire_size), wire_size);
    has_new_loss_ = true;
    return;
  }
  if (wire_size >= check_size_) check_count_ = 0;
  if (smallest_lost_size_ && wire_size >= *smallest_lost_size_) {
    smallest_lost_size_.reset();
    // Larger frames may still be vanishing, so only a frame of nearly the full size clears the count.
    if (wire_size > mtu_ * 7 / 8) lossy_report_count_ = 0;
    lossy_report_count_ /= 2;
  }
  if (wire_size > mtu_) {
    mtu_ = std::min(wire_size, link_mtu_);
    upper_bound_ = std::max(upper_bound_, mtu_);
    probe_count_ = 0;
  }
}

void MtuProber::finish_report(TimePoint now) {
  if (!std::exchange(has_new_loss_, false) || !smallest_lost_size_ || ++lossy_report_count_ < kBlackHoleReportCount) {
    return;
  }
  mtu_ = kMinMtu;
  upper_bound_ = link_mtu_;
  smallest_lost_size_.reset();
  lossy_report_count_ = probe_count_ = check_count_ = 0;
  probe_time_ = now;
}

std::size_t MtuProber::start_probe(Duration round_trip, TimePoint now) {
  if (check_count_ > 0) {
    --check_count_;
    probe_time_ = now + round_trip + kCheckSpacing;
    return check_size_;
  }
  if (probe_count_ == kProbesPerSize) {
    upper_bound_ = std::max(mtu_, probe_size_ - 1);
    probe_count_ = 0;
  }
  probe_time_ = now + round_trip / 3 + 10ms;
  if (upper_bound_ < std::min(link_mtu_, mtu_ + kSearchResolution)) {
    upper_bound_ = link_mtu_;
    probe_time_ = now + kSearchInterval;
    return mtu_;
  }
  // Trying the full size first ends a false alarm quickly.
  if (probe_count_++ == 0) probe_size_ = upper_bound_ == link_mtu_ ? link_mtu_ : (mtu_ + upper_bound_ + 1) / 2;
  if (probe_count_ == kProbesPerSize) probe_time_ += round_trip;
  return probe_size_;
}

}  // namespace kestrel
