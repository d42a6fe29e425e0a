// A client socket for the tests that control each byte.
#pragma once

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <string>

#include "base/address.hpp"

namespace kestrel {

class RawConnection {
 public:
  explicit RawConnection(const std::string& socket_path) : descriptor_(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    sockaddr_un address{AF_UNIX};
    socket_path.copy(address.sun_path, sizeof address.sun_path - 1);
    KESTREL_CHECK(descriptor_ >= 0 && connect(descriptor_, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0);
  }

  explicit RawConnection(std::uint16_t loopback_port) : descriptor_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    sockaddr_in address{AF_INET, htons(loopback_port), {htonl(INADDR_LOOPBACK)}};
    KESTREL_CHECK(descriptor_ >= 0 && connect(descriptor_, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0);
  }

  RawConnection(const RawConnection&) = delete;
  RawConnection& operator=(const RawConnection&) = delete;
  ~RawConnection() { close(descriptor_); }

  bool send_text(std::string_view text) {
    return send(descriptor_, text.data(), text.size(), MSG_NOSIGNAL) == static_cast<ssize_t>(text.size());
  }

  void shut_down_sending() { shutdown(descriptor_, SHUT_WR); }

  [[nodiscard]] bool wait_for_input(int timeout_ms) const {
    pollfd entry{descriptor_, POLLIN};
    return poll(&entry, 1, timeout_ms) == 1;
  }

  // Returns the input up to and including `marker`, or all of it if the connection ends first.
  std::string read_until(std::string_view marker) {
    std::string text;
    for (char byte = 0; !text.ends_with(marker) && wait_for_input(60'000) && read(descriptor_, &byte, 1) == 1;) {
      text += byte;
    }
    return text;
  }

  // Returns fewer bytes if the connection ends first.
  std::string read_bytes(std::size_t size) {
    std::string text(size, '\0');
    const ssize_t read_size = recv(descriptor_, text.data(), size, MSG_WAITALL);
    text.resize(read_size < 0 ? 0 : read_size);
    return text;
  }

  std::string read_header() { return read_until("\r\n\r\n"); }

 private:
  int descriptor_;
};

inline Endpoint find_free_endpoint() {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  KESTREL_CHECK(descriptor >= 0 && bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) == 0 &&
                getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0);
  close(descriptor);
  return {*parse_address("127.0.0.1"), ntohs(address.sin_port)};
}

}  // namespace kestrel
