#include "daemon/lan_manager.hpp"

#include <spdlog/spdlog.h>

namespace kestrel {

LanManager::LanManager(EventLoop& loop, std::function<void(std::shared_ptr<LinkDevice>)> set_device)
    : loop_(loop), set_device_(std::move(set_device)) {
  loop_.watch_descriptor(monitor_.get_descriptor(), [this] {
    monitor_.discard_notifications();
    refresh_device();
  });
}

void LanManager::update_config(const Config& config) {
  interface_ = config.engine.groups.empty() ? "" : config.node.lan_interface;
  groups_.clear();
  for (const GroupSettings& group : config.engine.groups) groups_.push_back(group.address);
  refresh_device();
  if (!interface_.empty() && opened_.first == 0) spdlog::info("LAN {}: waiting for the interface", interface_);
}

void LanManager::refresh_device() {
  const int index = interface_.empty() ? 0 : monitor_.read_interface_state(interface_).index;
  if (opened_ == std::pair(index, groups_) || (index == 0 && opened_.first == 0)) return;
  opened_ = {};
  set_device_(nullptr);
  if (index == 0) return;
  auto socket = LanSocket::open_socket(index, groups_);
  if (!socket) return spdlog::error("LAN {}: {}", interface_, socket.error().message);
  opened_ = {index, groups_};
  set_device_(std::make_shared<LinkDevice>(LinkDevice{.lan_socket = std::move(*socket)}));
  spdlog::info("LAN {}: forwarding {} multicast groups", interface_, groups_.size());
}

}  // namespace kestrel
