#include "namespaces/link_device.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <future>

#include "namespaces/network_namespace.hpp"
#include "platform/route_socket.hpp"

namespace kestrel::lab::namespaces {
namespace {

constexpr int kDeviceFlags = O_RDWR | O_NONBLOCK | O_NOCTTY | O_CLOEXEC;
// Deep enough that a late emulator delays packets and does not drop them.
constexpr std::size_t kQueuePacketCount = 4096;
// After this many reads from one device, the other devices have their turn.
constexpr int kMaxReadCount = 64;

class Interface final : public LinkDevice {
 public:
  Interface(Reactor& reactor, const FileDescriptor& network_namespace, InterfaceSettings settings,
            TransmitHandler handler)
      : LinkDevice(reactor,
                   [handler = std::move(handler)](ByteView packet) {
                     // The kernel also sends IPv6 router solicitations.
                     if (packet.front() >> 4 == 4) handler(packet);
                   }),
        network_namespace_(network_namespace),
        settings_(std::move(settings)) {
    create_device();
  }

  void write_bytes(ByteView bytes) override {
    // Fails while the interface is down or deleted.
    std::ignore = write(descriptor_.get_number(), bytes.data(), bytes.size());
  }

  void set_plugged(bool is_plugged) override {
    if (settings_.unplug_mode == UnplugMode::kDown) {
      const NamespaceScope scope(network_namespace_);
      set_interface_up(settings_.name, is_plugged);
    } else if (is_plugged && !descriptor_.is_open()) {
      deletion_.get();
      create_device();
    } else if (!is_plugged && descriptor_.is_open()) {
      check_system_call(ioctl(descriptor_.get_number(), TUNSETPERSIST, 0), "delete a TUN device");
      // Deleting an interface blocks for tens of milliseconds, which would delay every other link.
      deletion_ = std::async(std::launch::async, [](FileDescriptor) {}, std::move(descriptor_));
    }
  }

 private:
  void create_device() {
    const NamespaceScope scope(network_namespace_);
    FileDescriptor device = own_descriptor(open("/dev/net/tun", kDeviceFlags), "open /dev/net/tun");
    ifreq request = make_interface_request(settings_.name);
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    check_system_call(ioctl(device.get_number(), TUNSETIFF, &request), "create a TUN device");
    // At exit the kernel then deletes all devices in one batch with their namespaces, instead of one at each close.
    check_system_call(ioctl(device.get_number(), TUNSETPERSIST, 1), "make a TUN device persistent");
    const auto index = static_cast<int>(if_nametoindex(request.ifr_name));
    RouteSocket routes;
    get_or_throw(routes.set_interface_up(index, settings_.mtu, kQueuePacketCount));
    get_or_throw(routes.change_address(Change::kAdd, index, settings_.prefix));
    attach_descriptor(std::move(device));
  }

  const FileDescriptor& network_namespace_;
  InterfaceSettings settings_;
  std::future<void> deletion_;
};

class SerialPort final : public LinkDevice {
 public:
  SerialPort(Reactor& reactor, std::filesystem::path path, TransmitHandler handler)
      : LinkDevice(reactor, std::move(handler)), path_(std::move(path)) {
    create_device();
  }

  void write_bytes(ByteView bytes) override {
    // A closed pseudo-terminal would keep the bytes for its next reader, but a closed serial port discards them.
    pollfd state{.fd = descriptor_.get_number(), .events = POLLOUT};
    if (poll(&state, 1, 0) == 1 && state.revents == POLLOUT) std::ignore = write(state.fd, bytes.data(), bytes.size());
  }

  void set_plugged(bool is_plugged) override {
    if (is_plugged == descriptor_.is_open()) return;
    if (is_plugged) {
      create_device();
    } else {
      std::filesystem::remove(path_);
      descriptor_ = {};
    }
  }

 private:
  void create_device() {
    FileDescriptor master =
        own_descriptor(posix_openpt(kDeviceFlags), "open a pseudo-terminal (the limit is kernel.pty.max)");
    check_system_call(unlockpt(master.get_number()), "unlockpt");
    const std::filesystem::path device_path = ptsname(master.get_number());
    // The master reports POLLHUP only after the slave has been opened and closed.
    std::ignore = own_descriptor(open(device_path.c_str(), kDeviceFlags), "open a pseudo-terminal's slave");
    std::filesystem::create_symlink(device_path, path_);
    attach_descriptor(std::move(master));
  }

  std::filesystem::path path_;
};

}  // namespace

void LinkDevice::attach_descriptor(FileDescriptor descriptor) {
  descriptor_ = std::move(descriptor);
  reactor_.watch_descriptor(descriptor_, EPOLLIN | EPOLLET, [this] { read_transmissions(); });
}

void LinkDevice::read_transmissions() {
  std::array<std::uint8_t, 65536> buffer;
  for (int read_count = 0; read_count < kMaxReadCount; ++read_count) {
    const ssize_t size = is_stalled_ ? 0 : read(descriptor_.get_number(), buffer.data(), buffer.size());
    if (size <= 0) return;
    handler_(ByteView(buffer).first(size));
  }
  reactor_.schedule_callback({}, [this] { read_transmissions(); });
}

std::unique_ptr<LinkDevice> create_interface(Reactor& reactor, const FileDescriptor& network_namespace,
                                             InterfaceSettings settings, LinkDevice::TransmitHandler handler) {
  return std::make_unique<Interface>(reactor, network_namespace, std::move(settings), std::move(handler));
}

std::unique_ptr<LinkDevice> create_serial_port(Reactor& reactor, std::filesystem::path path,
                                               LinkDevice::TransmitHandler handler) {
  return std::make_unique<SerialPort>(reactor, std::move(path), std::move(handler));
}

}  // namespace kestrel::lab::namespaces
