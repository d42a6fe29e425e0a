#include "api/http_server.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "api/http_connection.hpp"

#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <mutex>
#include <thread>

namespace kestrel {
namespace {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Protocol = asio::generic::stream_protocol;
using Acceptor = asio::basic_socket_acceptor<Protocol, asio::io_context::executor_type>;

constexpr Duration kAcceptRetryDelay = 100ms;

class ContextTaskQueue final : public TaskQueue {
 public:
  void post_task(Task task) override {
    const std::lock_guard lock(mutex_);
    if (context_) asio::post(*context_, std::move(task));
  }

  void post_delayed_task(Duration delay, Task task) override {
    post_task([this, delay, task = std::move(task)] {
      const std::lock_guard lock(mutex_);
      if (!context_) return;
      const auto timer = std::make_shared<asio::steady_timer>(*context_, delay);
      timer->async_wait([timer, task](ErrorCode) { task(); });
    });
  }

  void set_context(asio::io_context* context) {
    const std::lock_guard lock(mutex_);
    context_ = context;
  }

 private:
  std::mutex mutex_;
  asio::io_context* context_ = nullptr;
};

class Listener {
 public:
  Listener(Acceptor acceptor, ConnectionContext& context)
      : acceptor_(std::move(acceptor)), retry_timer_(acceptor_.get_executor()), context_(context) {
    context_.on_connection_closed = [this] {
      if (connection_count_-- == context_.settings.max_connection_count) accept_connection();
    };
    accept_connection();
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](ErrorCode error, StreamSocket socket) {
      if (error) {  // The process is out of descriptors or memory.
        retry_timer_.expires_after(kAcceptRetryDelay);
        retry_timer_.async_wait([this](ErrorCode) { accept_connection(); });
        return;
      }
      if (++connection_count_ < context_.settings.max_connection_count) accept_connection();
      // A response takes several writes. A Unix socket has no such option.
      std::ignore = socket.set_option(asio::ip::tcp::no_delay(true), error);
      serve_connection(std::move(socket), context_);
    });
  }

  Acceptor acceptor_;
  asio::steady_timer retry_timer_;
  ConnectionContext& context_;
  std::size_t connection_count_ = 0;
};

class AsioHttpServer final : public HttpServer {
 public:
  explicit AsioHttpServer(std::filesystem::path temporary_directory)
      : body_storage_(std::move(temporary_directory), task_queue_) {
    task_queue_->set_context(&io_context_);
  }

  ~AsioHttpServer() override {
    task_queue_->set_context(nullptr);
    io_context_.stop();
    if (thread_.joinable()) thread_.join();
    for (const auto& path : socket_paths_) unlink(path.c_str());
  }

  Result<> listen_on_unix_socket(const std::filesystem::path& path, ListenerSettings settings) override try {
    const asio::local::stream_protocol::endpoint endpoint(path.string());
    if (path.has_parent_path()) std::filesystem::create_directories(path.parent_path());
    if (std::filesystem::exists(path)) {
      if (!std::filesystem::is_socket(path)) {
        return make_error("control_socket {:?} exists and is not a socket; choose another path", path.string());
      }
      if (!is_stale(endpoint)) {
        return make_error("another process listens on control_socket {:?}; stop it or choose another path",
                          path.string());
      }
      std::filesystem::remove(path);
    }
    Acceptor acceptor(io_context_.get_executor(), Protocol(endpoint.protocol()));
    acceptor.bind(endpoint);
    socket_paths_.push_back(path);
    // No client can connect before listen, so the mode from the umask is never used.
    std::filesystem::permissions(path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
    add_listener(std::move(acceptor), std::move(settings));
    return {};
  } catch (const std::exception& error) {
    return make_error("cannot listen on control_socket {:?}: {}", path.string(), error.what());
  }

  Result<> listen_on_tcp_port(const Endpoint& endpoint, ListenerSettings settings) override try {
    const asio::ip::tcp::endpoint address(asio::ip::make_address(format_address(endpoint.address)), endpoint.port);
    Acceptor acceptor(io_context_.get_executor(), Protocol(address.protocol()));
    acceptor.set_option(Acceptor::reuse_address(true));
    // The address may belong to a LAN that appears after the start. IPv6 sockets accept this option too.
    acceptor.set_option(asio::detail::socket_option::boolean<IPPROTO_IP, IP_FREEBIND>(true));
    acceptor.bind(address);
    add_listener(std::move(acceptor), std::move(settings));
    return {};
  } catch (const std::exception& error) {
    return make_error("cannot listen on dashboard address {}: {}", format_endpoint(endpoint), error.what());
  }

  void start_thread() override {
    thread_ = std::thread([this] { run_tasks(); });
    pthread_setname_np(thread_.native_handle(), "kestrel-api");
  }

  [[nodiscard]] std::shared_ptr<TaskQueue> get_task_queue() const override { return task_queue_; }

 private:
  // Connections catch their own exceptions. The request of any other task that throws ends at its timeout.
  void run_tasks() {
    while (!io_context_.stopped()) {
      try {
        io_context_.run();
      } catch (const std::exception& error) {
        spdlog::error("an API task failed: {}", error.what());
      }
    }
  }

  bool is_stale(const asio::local::stream_protocol::endpoint& endpoint) {
    asio::local::stream_protocol::socket socket(io_context_);
    ErrorCode error;
    return socket.connect(endpoint, error) == asio::error::connection_refused;
  }

  void add_listener(Acceptor acceptor, ListenerSettings settings) {
    acceptor.listen();
    contexts_.push_back({std::move(settings), body_storage_});
    listeners_.emplace_back(std::move(acceptor), contexts_.back());
  }

  std::shared_ptr<ContextTaskQueue> task_queue_ = std::make_shared<ContextTaskQueue>();
  // Both outlive the connections, which `io_context_` destroys.
  BodyStorage body_storage_;
  std::list<ConnectionContext> contexts_;
  asio::io_context io_context_{1};
  std::list<Listener> listeners_;
  std::vector<std::filesystem::path> socket_paths_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<HttpServer> HttpServer::create(std::filesystem::path temporary_directory) {
  return std::make_unique<AsioHttpServer>(std::move(temporary_directory));
}

}  // namespace kestrel
