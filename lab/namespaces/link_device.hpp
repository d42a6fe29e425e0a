// The device through which a daemon reaches an emulated link. Its methods run on the thread of its reactor.
#pragma once

#include <filesystem>

#include "base/address.hpp"
#include "namespaces/reactor.hpp"

namespace kestrel::lab::namespaces {

// How an `unplug` event removes a network interface.
enum class UnplugMode : std::uint8_t { kDelete, kDown };

class LinkDevice {
 public:
  // Receives what the host transmitted. It may call any method of the device.
  using TransmitHandler = std::function<void(ByteView)>;

  virtual ~LinkDevice() = default;

  // Delivers to the host, or discards if the host does not listen.
  virtual void write_bytes(ByteView bytes) = 0;
  virtual void set_plugged(bool is_plugged) = 0;
  // While the device is stalled, the host's writes stay in the kernel.
  void set_stalled(bool is_stalled) {
    is_stalled_ = is_stalled;
    if (!is_stalled) reactor_.schedule_callback({}, [this] { read_transmissions(); });
  }

 protected:
  LinkDevice(Reactor& reactor, TransmitHandler handler) : reactor_(reactor), handler_(std::move(handler)) {}

  void attach_descriptor(FileDescriptor descriptor);

  FileDescriptor descriptor_;

 private:
  void read_transmissions();

  Reactor& reactor_;
  TransmitHandler handler_;
  bool is_stalled_ = false;
};

struct InterfaceSettings {
  std::string name;
  IpPrefix prefix;
  std::size_t mtu = 0;
  UnplugMode unplug_mode = UnplugMode::kDelete;
};

// A TUN device that carries IPv4. `network_namespace` must outlive it.
std::unique_ptr<LinkDevice> create_interface(Reactor& reactor, const FileDescriptor& network_namespace,
                                             InterfaceSettings settings, LinkDevice::TransmitHandler handler);

// A pseudo-terminal behind the symbolic link `path`. Like a real port, it starts in canonical mode.
std::unique_ptr<LinkDevice> create_serial_port(Reactor& reactor, std::filesystem::path path,
                                               LinkDevice::TransmitHandler handler);

}  // namespace kestrel::lab::namespaces
