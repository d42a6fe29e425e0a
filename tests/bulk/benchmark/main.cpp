// Measures the bulk service on the file system of $TMPDIR. journal/bulk-store.md lists commands and results.
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "../../support/temporary_directory.hpp"
#include "../service_network.hpp"
#include "../test_network.hpp"

namespace kestrel {
namespace {

using Clock = std::chrono::steady_clock;

struct Options {
  std::uint32_t sender_count = 1;
  std::size_t stream_count = 1;
  std::size_t message_count = 1000;
  std::size_t message_bytes = 65'536;
  double rate_mbit = 0;
  bool is_backlog = false;
  bool has_keys = false;
};

double get_seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

std::uintmax_t get_directory_bytes(const std::filesystem::path& directory) {
  std::uintmax_t bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) bytes += entry.file_size();
  return bytes;
}

// Node 0 receives from all the others. Each stream has one writing and one reading thread.
class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options), cpu_clocks_(options.sender_count + 1) {
    for (std::uint32_t node = 0; node <= options.sender_count; ++node) {
      BulkServiceOptions service = make_service_options(get_directory(node), node, options.sender_count + 1);
      service.notify_channel_readable = [this, node](PeerId) {
        pthread_getcpuclockid(pthread_self(), &cpu_clocks_[node]);
      };
      services_.push_back(BulkService::start(std::move(service)).value());
      services_.back()->list_streams().value();
    }
  }

  void run_transfer() {
    std::optional<ServiceNetwork> network;
    std::vector<BulkService*> services;
    services.reserve(services_.size());
    for (const auto& service : services_) services.push_back(service.get());

    const auto start = Clock::now();
    std::vector<std::jthread> writers = start_threads(&Benchmark::write_stream);
    if (options_.is_backlog) {
      writers.clear();
      fmt::print("posted in {:.2f} s, sender's directory {} bytes\n", get_seconds_since(start),
                 get_directory_bytes(get_directory(1)));
    }
    network.emplace(services);
    start_threads(&Benchmark::read_stream).clear();
    while (services_[1]->get_status().used_bytes > 0) std::this_thread::sleep_for(10ms);
    const double seconds = get_seconds_since(start);

    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    const auto bytes = static_cast<double>(services_[0]->get_status().counters.received.bytes);
    fmt::print(
        "drained after {:.2f} s, {:.1f} Mbit/s, peak RSS of all nodes {:.1f} MiB, written {:.1f} bytes for each byte\n",
        seconds, bytes * 8e-6 / seconds, static_cast<double>(usage.ru_maxrss) / 1024,
        static_cast<double>(usage.ru_oublock) * 512 / bytes);
    fmt::print("store thread: receiver {:.1f}% of a core, first sender {:.1f}%\n", 100 * get_cpu_seconds(0) / seconds,
               100 * get_cpu_seconds(1) / seconds);
    if (!options_.is_backlog) return;
    std::this_thread::sleep_for(20s);
    fmt::print("20 s later: sender's directory {} bytes, receiver's {}\n", get_directory_bytes(get_directory(1)),
               get_directory_bytes(get_directory(0)));
  }

 private:
  [[nodiscard]] std::filesystem::path get_directory(std::uint32_t node) const {
    return root_.get_path() / std::to_string(node);
  }
  [[nodiscard]] std::size_t get_stream_message_count() const {
    return options_.message_count / options_.sender_count / options_.stream_count;
  }

  [[nodiscard]] double get_cpu_seconds(std::uint32_t node) const {
    timespec time{};
    clock_gettime(cpu_clocks_[node], &time);
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
  }

  std::vector<std::jthread> start_threads(void (Benchmark::*method)(std::uint32_t, const std::string&)) {
    std::vector<std::jthread> threads;
    for (std::uint32_t node = 1; node <= options_.sender_count; ++node) {
      for (std::size_t stream = 0; stream < options_.stream_count; ++stream) {
        threads.emplace_back(method, this, node, std::to_string(stream));
      }
    }
    return threads;
  }

  void write_stream(std::uint32_t node, const std::string& stream) {
    const Bytes payload = make_payload(node, options_.message_bytes);
    const auto total_bits = static_cast<double>(8 * options_.message_count * options_.message_bytes);
    const Duration total_time =
        options_.rate_mbit > 0 ? from_seconds(total_bits / options_.rate_mbit / 1e6) : Duration{};
    const auto start = Clock::now();
    const double phase = SeededRandom(node).draw_uniform();
    for (std::size_t index = 0; index < get_stream_message_count(); ++index) {
      std::this_thread::sleep_until(start + scale_duration(total_time, (index + phase) / get_stream_message_count()));
      services_[node]
          ->post_message({"node-0", stream}, payload, options_.has_keys ? std::to_string(index) : "")
          .value();
    }
  }

  void read_stream(std::uint32_t node, const std::string& stream) {
    const StreamAddress address{fmt::format("node-{}", node), stream};
    for (std::size_t index = 0; index < get_stream_message_count(); ++index) {
      const InboxMessage message = services_[0]->read_inbox(address, 60s).value().value();
      KESTREL_CHECK(message.id.sequence == index + 1);
      KESTREL_CHECK(services_[0]->acknowledge_message(address, message.id));
    }
  }

  Options options_;
  TemporaryDirectory root_;
  std::vector<clockid_t> cpu_clocks_;
  std::vector<std::unique_ptr<BulkService>> services_;
};

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) try {
  kestrel::Options options;
  CLI::App app("Transfers messages between bulk services in one process.");
  app.add_option("--senders", options.sender_count, "Number of sending nodes")->check(CLI::PositiveNumber);
  app.add_option("--streams", options.stream_count, "Streams of each sender")->check(CLI::PositiveNumber);
  app.add_option("--messages", options.message_count, "Messages in all");
  app.add_option("--bytes", options.message_bytes, "Size of each message");
  app.add_option("--rate-mbit", options.rate_mbit, "Offered rate in all; unlimited by default");
  app.add_flag("--backlog", options.is_backlog, "Post every message before the channels open");
  app.add_flag("--keys", options.has_keys, "Give each message an idempotency key");
  CLI11_PARSE(app, argc, argv);
  kestrel::Benchmark(options).run_transfer();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
