// An API server with a fake engine and a real bulk store.
#pragma once

#include <gmock/gmock.h>

#include <thread>

#include "../support/temporary_directory.hpp"
#include "../support/wait_until.hpp"
#include "api/client.hpp"
#include "bulk/service.hpp"
#include "fake_node.hpp"

namespace kestrel {

class ServerFixture : public testing::Test {
 protected:
  static constexpr PeerId kPeerId{1};

  void SetUp() override { start_server(); }

  // The store knows one peer, named `peer_name`.
  std::unique_ptr<BulkService> start_store(const std::string& directory_name, const std::string& peer_name) {
    return BulkService::start({.directory = directory.get_path(directory_name),
                               .settings = bulk_settings,
                               .peers = {{kPeerId, peer_name}},
                               .random = std::make_shared<SeededRandom>(++seed_)})
        .value();
  }

  // Replaces the running server and store, and keeps the store's files.
  void start_server(std::optional<Endpoint> dashboard = std::nullopt) {
    server.reset();
    bulk.reset();
    bulk = start_store("bulk", bulk_peer_name);
    server = ApiServer::start({socket_path, dashboard}, node, node, bulk.get()).value();
    node.server = server.get();
  }

  HttpResponse send_request(std::string method, std::string target, std::string_view body = {},
                            HttpHeaders headers = {}) {
    return client
        .send_request({std::move(method), std::move(target), std::move(headers), Bytes(body.begin(), body.end())}, 60s)
        .value();
  }

  Json get_json(std::string target) { return client.request_json("GET", std::move(target), 60s).value(); }

  TemporaryDirectory directory;
  std::string socket_path = directory.get_path("run/kestrel.sock");
  BulkSettings bulk_settings;
  std::string bulk_peer_name = "drone-1";
  FakeNode node;
  std::unique_ptr<BulkService> bulk;
  std::unique_ptr<ApiServer> server;
  ApiClient client{socket_path};

 private:
  std::uint64_t seed_ = 0;
};

}  // namespace kestrel
