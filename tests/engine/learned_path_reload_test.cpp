#include <gtest/gtest.h>

#include "field_network.hpp"

namespace kestrel {
namespace {

// Node 0 has learned the endpoint of node 1 on link1, which is metered. link0 has failed.
class LearnedPathReloadTest : public testing::Test {
 protected:
  using SettingsChange = std::function<void(EngineSettings&)>;

  void start_network(Duration idle_duration) {
    network_.emplace(2);
    network_->hosts[0].settings.peers[0].paths.pop_back();
    network_->hosts[0].settings.links[1].socket_name = "ppp0:7470";
    network_->hosts[1].settings.links[1].is_metered = true;
    network_->get_delay = [](const FieldNetwork::Datagram&) { return 20ms; };
    network_->start_nodes();
    network_->get_delay = [](const FieldNetwork::Datagram& datagram) { return delay_if(datagram.link == 1, 20ms); };
    network_->run_for(idle_duration);
  }

  void reload_settings(std::size_t node, const SettingsChange& change_settings) {
    FieldNetwork::Host& host = network_->hosts[node];
    change_settings(host.settings);
    host.engine->update_settings(host.settings, host.get_now());
  }

  void expect_commands_after_reload(const SettingsChange& change_settings) {
    for (const Duration idle_duration : {5s, 12s, 19s, 33s}) {
      SCOPED_TRACE(testing::Message() << "idle_s=" << idle_duration / 1s);
      start_network(idle_duration);
      reload_settings(0, change_settings);
      network_->run_for(1s);
      network_->send_stream(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, 100);
      network_->expect_arrivals(1, 100, 80ms);
    }
  }

  std::optional<FieldNetwork> network_;
};

TEST_F(LearnedPathReloadTest, RemovalOfAnotherPathKeepsTheEndpoint) {
  expect_commands_after_reload([](EngineSettings& settings) { settings.peers[0].paths.clear(); });
}

TEST_F(LearnedPathReloadTest, RenameOfThePeerKeepsTheEndpoint) {
  expect_commands_after_reload([](EngineSettings& settings) { settings.peers[0].name = "renamed"; });
}

TEST_F(LearnedPathReloadTest, RenameOfTheLinkKeepsTheEndpoint) {
  expect_commands_after_reload([](EngineSettings& settings) { settings.links[1].name = "renamed"; });
}

TEST_F(LearnedPathReloadTest, RenamedLinksAreMatchedByTheirSockets) {
  network_.emplace(2);
  FieldNetwork::Host& host = network_->hosts[0];
  host.settings.links = {{.name = "satellite", .socket_name = "ppp0:7470"},
                         {.name = "lte", .socket_name = "ppp1:7470"}};
  host.settings.peers[0].paths.clear();
  network_->start_node(0);
  reload_settings(0, [](EngineSettings& settings) {
    for (LinkSettings& link : settings.links) link.name += "-1";
  });
  EXPECT_EQ(host.engine->find_link("satellite-1"), LinkId{0});
  EXPECT_EQ(host.engine->find_link("lte-1"), LinkId{1});
  reload_settings(0,
                  [](EngineSettings& settings) { settings.links[1] = {.name = "wire", .socket_name = "ppp2:7470"}; });
  EXPECT_EQ(host.engine->find_link("wire"), LinkId{2});
}

TEST_F(LearnedPathReloadTest, ALinkThatTakesThePreviousNameOfAnotherKeepsItsOwnPaths) {
  for (const auto& [first_name, second_name] : {std::pair("b", "a"), {"b", "c"}, {"c", "a"}}) {
    network_.emplace(2);
    FieldNetwork::Host& host = network_->hosts[0];
    host.settings.links = {{.name = "a", .socket_name = "ppp0:7470"}, {.name = "b", .socket_name = "ppp1:7470"}};
    host.settings.peers[0].paths.clear();
    network_->start_node(0);
    reload_settings(0, [&](EngineSettings& settings) {
      settings.links[0].name = first_name;
      settings.links[1].name = second_name;
      settings.links[1].is_metered = true;
    });
    EXPECT_EQ(host.engine->find_link(first_name), LinkId{0});
    EXPECT_EQ(host.engine->find_link(second_name), LinkId{1});
  }
}

TEST_F(LearnedPathReloadTest, ANewLinkMayTakeThePreviousNameOfARenamedOne) {
  network_.emplace(2);
  FieldNetwork::Host& host = network_->hosts[0];
  host.settings.links = {{.name = "a", .socket_name = "ppp0:7470"}};
  host.settings.peers[0].paths.clear();
  network_->start_node(0);
  reload_settings(0, [](EngineSettings& settings) {
    settings.links = {{.name = "a", .socket_name = "ppp1:7470"}, {.name = "b", .socket_name = "ppp0:7470"}};
  });
  EXPECT_EQ(host.engine->find_link("a"), LinkId{1});
  EXPECT_EQ(host.engine->find_link("b"), LinkId{0});
}

TEST_F(LearnedPathReloadTest, LearnedPathThatThePeerRemovesAtTheSameTimeIsNotRestored) {
  for (const bool is_rename : {false, true}) {
    network_.emplace(2);
    network_->hosts[0].settings.peers[0].paths.pop_back();
    std::size_t datagram_count = 0;
    network_->get_delay = [&](const FieldNetwork::Datagram& datagram) {
      datagram_count += datagram.link;
      return 20ms;
    };
    network_->start_nodes();
    reload_settings(0, [&](EngineSettings& settings) {
      if (is_rename) settings.peers[0].name = "renamed";
      settings.peers[0].paths.clear();
    });
    reload_settings(1, [](EngineSettings& settings) { settings.peers[0].paths.pop_back(); });
    network_->run_for(5s);
    datagram_count = 0;
    network_->send_stream(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, 100);
    network_->expect_arrivals(1, 100, 80ms);
    EXPECT_EQ(datagram_count, 0) << "is_rename=" << is_rename;
  }
}

}  // namespace
}  // namespace kestrel
