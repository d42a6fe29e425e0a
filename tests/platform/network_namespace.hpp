// A fixture that runs each test in a new network namespace, and functions for sockets in it.
#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>

#include <thread>

#include "../support/wait_until.hpp"
#include "base/file_descriptor.hpp"
#include "platform/clock.hpp"
#include "platform/socket_address.hpp"

namespace kestrel {

// Returns the standard output of a shell command that must succeed.
inline std::string run_command(const std::string& command) {
  std::string output;
  FILE* pipe = popen(command.c_str(), "r");
  for (int character = 0; (character = fgetc(pipe)) != EOF;) output.push_back(static_cast<char>(character));
  EXPECT_EQ(pclose(pipe), 0) << command;
  return output;
}

// The kernel installs the local route of an IPv6 address after `ip address add` has returned, also with `nodad`.
inline bool wait_for_local_route(const std::string& address) {
  const std::string family = address.find(':') == std::string::npos ? "-4" : "-6";
  return wait_until([&] { return !run_command("ip " + family + " route show table local " + address).empty(); });
}

inline bool wait_until_readable(int descriptor, Duration timeout = kTestTimeout) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return poll(&request, 1, static_cast<int>(timeout / 1ms)) == 1;
}

// An application's socket, bound to `local` in the calling thread's namespace.
class TestSocket {
 public:
  struct Datagram {
    Endpoint source;
    Bytes payload;
  };

  explicit TestSocket(std::string_view local, int type = SOCK_DGRAM) {
    const SocketAddress address = to_socket_address(*parse_endpoint(local));
    descriptor_ = FileDescriptor(socket(address.generic.sa_family, type | SOCK_CLOEXEC, 0));
    EXPECT_TRUE(descriptor_.is_open() && bind(descriptor_.get_number(), &address.generic, sizeof address) == 0)
        << local;
  }

  [[nodiscard]] const FileDescriptor& get_descriptor() const { return descriptor_; }

  void send_datagram(std::string_view destination, const Bytes& payload) const {
    const SocketAddress address = to_socket_address(*parse_endpoint(destination));
    EXPECT_EQ(sendto(descriptor_.get_number(), payload.data(), payload.size(), 0, &address.generic, sizeof address),
              std::ssize(payload));
  }

  [[nodiscard]] std::optional<Datagram> receive_datagram(Duration timeout = kTestTimeout) const {
    if (!wait_until_readable(descriptor_.get_number(), timeout)) return std::nullopt;
    Bytes payload(65536);
    SocketAddress source{};
    socklen_t source_size = sizeof source;
    payload.resize(
        recvfrom(descriptor_.get_number(), payload.data(), payload.size(), 0, &source.generic, &source_size));
    return Datagram{*to_endpoint(&source.generic), payload};
  }

 private:
  FileDescriptor descriptor_;
};

// Child processes inherit the descriptor, so that `ip` can name the namespace by it.
inline FileDescriptor open_current_namespace() { return FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY)); }

class NetworkNamespaceTest : public testing::Test {
 protected:
  void SetUp() override {
    if (access("/dev/net/tun", R_OK | W_OK) < 0 || unshare(CLONE_NEWNET) < 0) {
      GTEST_SKIP() << "requires root and /dev/net/tun";
    }
    run_command("ip link set lo up");
  }

  void TearDown() override { setns(original_namespace_.get_number(), CLONE_NEWNET); }

 private:
  FileDescriptor original_namespace_ = open_current_namespace();
};

}  // namespace kestrel
