#include "platform/send_batcher.hpp"

#include <algorithm>

namespace kestrel {

void SendBatcher::add_datagram(const Endpoint& destination, ByteView datagram, TrafficClass traffic_class) {
  if (datagram.empty()) return;
  std::size_t index = find_open_batch(destination);
  if (index < open_count_ &&
      (datagram.size() > batches_[index].segment_size || traffic_class != batches_[index].traffic_class)) {
    send_batch(index);
    index = open_count_;
  }
  if (index == open_count_) {
    if (open_count_ == kMaxOpenBatchCount) send_batch(0);
    index = open_count_++;
    batches_[index].destination = destination;
    batches_[index].traffic_class = traffic_class;
    batches_[index].segment_size = datagram.size();
  }

  DatagramBatch& batch = batches_[index];
  batch.datagrams.insert(batch.datagrams.end(), datagram.begin(), datagram.end());
  const std::size_t max_size = std::min(kMaxBatchSize, kMaxSegmentCount * batch.segment_size);
  if (datagram.size() < batch.segment_size || batch.datagrams.size() + batch.segment_size > max_size) send_batch(index);
}

void SendBatcher::flush_batches() {
  while (open_count_ > 0) send_batch(0);
}

std::size_t SendBatcher::find_open_batch(const Endpoint& destination) const {
  std::size_t index = 0;
  while (index < open_count_ && batches_[index].destination != destination) ++index;
  return index;
}

void SendBatcher::send_batch(std::size_t index) {
  DatagramBatch& batch = batches_[index];
  sender_(batch);
  batch.datagrams.clear();
  std::rotate(batches_.begin() + index, batches_.begin() + index + 1, batches_.begin() + open_count_);
  --open_count_;
}

}  // namespace kestrel
