// Clients that send or read a body slowly, or stop.
#include <gmock/gmock.h>

#include <atomic>
#include <list>

#include "../support/temporary_directory.hpp"
#include "../support/wait_until.hpp"
#include "api/body_storage.hpp"
#include "api/client.hpp"
#include "base/random.hpp"
#include "raw_connection.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::size_t kBodySize = BodyStorage::kBudgetBytes / 2;
constexpr std::string_view kChunkedHeader = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

std::string make_body(std::uint64_t seed) {
  Bytes bytes(kBodySize);
  SeededRandom(seed).fill_bytes(bytes);
  return std::string(to_text(bytes));
}

// The server answers each request with its body.
class SlowClientTest : public testing::Test {
 protected:
  void start_server(Duration stall_timeout = 1h) {
    std::filesystem::create_directory(temporary_path_);
    server_ = HttpServer::create(temporary_path_);
    const HttpHandler echo_body = [this](const std::shared_ptr<HttpExchange>& exchange) {
      exchange->add_cleanup([this] { ++finished_count_; });
      exchange->send_response({200, {}, std::move(exchange->get_request().body)});
    };
    ASSERT_TRUE(server_->listen_on_unix_socket(socket_path_, {echo_body, kBodySize, 100, {}, stall_timeout}));
    server_->start_thread();
  }

  // Sends all but the last byte of make_body(index) on each connection.
  std::list<RawConnection> start_uploads(int count) {
    std::list<RawConnection> uploads;
    for (int index = 0; index < count; ++index) {
      EXPECT_TRUE(uploads.emplace_back(socket_path_)
                      .send_text(fmt::format("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}", kBodySize,
                                             make_body(index).substr(0, kBodySize - 1))));
    }
    return uploads;
  }

  HttpResponse post_body(std::string_view body) {
    return ApiClient(socket_path_).send_request({"POST", "/", {}, Bytes(body.begin(), body.end())}, 60s).value();
  }

  [[nodiscard]] int count_temporary_files() const {
    int count = 0;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      count += std::filesystem::read_symlink(entry, error).native().starts_with(temporary_path_) ? 1 : 0;
    }
    return count;
  }

  TemporaryDirectory directory_;
  std::string socket_path_ = directory_.get_path("socket");
  std::string temporary_path_ = directory_.get_path("temporary");
  std::atomic<int> finished_count_ = 0;
  std::unique_ptr<HttpServer> server_;
};

TEST_F(SlowClientTest, UnfinishedBodiesBeyondTheBudgetGoToFilesAndBlockNobody) {
  start_server();
  std::list<RawConnection> connections = start_uploads(6);
  EXPECT_TRUE(wait_until([&] { return count_temporary_files() >= 4; }));
  EXPECT_TRUE(to_text(post_body(make_body(9)).body) == make_body(9));

  // Now the responses are unread.
  for (int index = 0; RawConnection & connection : connections) {
    connection.send_text(make_body(index++).substr(kBodySize - 1));
  }
  EXPECT_TRUE(wait_until([&] { return finished_count_ == 7; }));
  EXPECT_GE(count_temporary_files(), 4);
  EXPECT_TRUE(to_text(post_body(make_body(9)).body) == make_body(9));

  for (int index = 0; RawConnection & connection : connections) {
    EXPECT_THAT(connection.read_header(), StartsWith("HTTP/1.1 200"));
    EXPECT_TRUE(connection.read_bytes(kBodySize) == make_body(index++));
  }
  EXPECT_TRUE(wait_until([&] { return count_temporary_files() == 0; }));
  EXPECT_TRUE(std::filesystem::is_empty(temporary_path_));
}

TEST_F(SlowClientTest, RefusesABodyThatFitsNeitherInMemoryNorInAFile) {
  start_server();
  std::filesystem::remove(temporary_path_);
  const std::list<RawConnection> uploads = start_uploads(2);
  const HttpResponse response = post_body(make_body(9));
  EXPECT_EQ(response.status, 507);
  EXPECT_THAT(std::string(to_text(response.body)), HasSubstr("temporary file"));
  EXPECT_EQ(post_body("short").status, 200);
}

TEST_F(SlowClientTest, StopsWithBodiesInProgress) {
  start_server();
  std::list<RawConnection> connections = start_uploads(6);
  for (RawConnection& connection : connections) connection.send_text("x");
  server_.reset();
  EXPECT_EQ(count_temporary_files(), 0);
}

TEST_F(SlowClientTest, ADownloadOfLessThanOneSocketBufferInEachTimeoutContinues) {
  start_server(2s);
  std::list<RawConnection> downloads = start_uploads(1);
  RawConnection& download = downloads.front();
  download.send_text(make_body(0).substr(kBodySize - 1));
  download.read_header();
  std::string body;
  for (int index = 0; index < 60; ++index) {
    std::this_thread::sleep_for(50ms);
    body += download.read_bytes(700);
  }
  body += download.read_bytes(kBodySize - body.size());
  EXPECT_TRUE(body == make_body(0)) << "body size " << body.size();
}

TEST_F(SlowClientTest, TransfersThatProgressOutlastTheStallTimeout) {
  start_server(2s);
  std::list<RawConnection> downloads = start_uploads(1);
  downloads.front().send_text("x");
  downloads.front().read_header();
  // The upload starts last, because the download's setup can exceed the stall timeout on a loaded host.
  RawConnection upload(socket_path_);
  upload.send_text(kChunkedHeader);
  std::size_t read_size = 0;
  for (int index = 0; index < 50; ++index) {
    std::this_thread::sleep_for(50ms);
    upload.send_text("1\r\na\r\n");
    read_size += downloads.front().read_bytes(3000).size();
  }
  upload.send_text("0\r\n\r\n");
  EXPECT_THAT(upload.read_header(), HasSubstr("Content-Length: 50\r\n"));
  EXPECT_EQ(downloads.front().read_bytes(kBodySize - read_size).size(), kBodySize - read_size);
}

TEST_F(SlowClientTest, EndsAStalledUploadWithAnError) {
  start_server(10ms);
  RawConnection upload(socket_path_);
  upload.send_text(std::string(kChunkedHeader) + "1\r\na\r\n");
  EXPECT_THAT(upload.read_header(), StartsWith("HTTP/1.1 408"));
  EXPECT_EQ(finished_count_, 0);
}

}  // namespace
}  // namespace kestrel
