// What revocations and changes of the authorities do to groups and to commands, among nodes with certificates.
#include "../identity/test_authority.hpp"
#include "certified_network.hpp"
#include "engine/relay/node_tag.hpp"
#include "group/group_frame.hpp"

namespace kestrel {
namespace {

using testing::Each;
using testing::Ge;

class RevocationTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kPacketCount = 50;

  // Node 0 is a post. The last `guest_count` nodes are the county's, and each agency admits the other's only as guests.
  void create_network(std::size_t host_count, std::size_t guest_count = 0, double loss = 0, std::uint64_t seed = 1) {
    network = std::make_unique<CertifiedNetwork>(host_count, std::vector{TestMedium{"mesh", 5ms, loss}}, seed);
    for (std::size_t index = 0; index < host_count; ++index) {
      const bool is_guest = index + guest_count >= host_count;
      network->set_certificate(index, network->make_fields(index, index == 0 ? Role::kPost : Role::kCrew),
                               (is_guest ? county : home).key);
      Authority other = (is_guest ? home : county).authority;
      other.roles = {Role::kGuest};
      get_host(index).settings.trust_store =
          std::make_shared<TrustStore>(std::vector{(is_guest ? county : home).authority, other});
      get_host(index).settings.groups = {{get_group_address()}};
    }
  }

  // Lets each node look up each of `others`, as traffic between them would.
  void start_engines(std::initializer_list<std::size_t> others = {}) {
    network->start_engines(8s);
    for (const std::size_t other : others) {
      for (std::size_t index = 0; index < network->get_host_count(); ++index) {
        if (index != other) network->send_udp_packet({index, other, TrafficClass::kPosition}, 20);
      }
    }
    network->run_for(4s);
  }

  TestHost& get_host(std::size_t index) { return network->get_host(index); }
  Key get_key(std::size_t index) { return derive_public_key(get_host(index).settings.private_key); }
  std::uint64_t get_voice_count(std::size_t index) {
    return get_host(index).get_engine().get_node_status().classes[to_index(TrafficClass::kVoice)].delivered_packets;
  }

  void send_voice_packet(std::size_t talker) {
    UdpTemplate header = TestFlow{talker, talker, TrafficClass::kVoice}.make_template();
    header.key.destination = get_group_address();
    const Bytes payload = network->make_payload(60);
    Bytes packet(kIpv6HeaderSize + kUdpHeaderSize + payload.size());
    packet.resize(build_udp_packet(header, 0, payload, packet));
    network->send_packet(talker, packet);
  }

  // Returns how many of kPacketCount packets each of `listeners` hears.
  std::vector<std::uint64_t> measure_voice(std::size_t talker, const std::vector<std::size_t>& listeners) {
    std::vector<std::uint64_t> counts;
    counts.reserve(listeners.size());
    for (const std::size_t listener : listeners) counts.push_back(get_voice_count(listener));
    for (std::uint64_t index = 0; index < kPacketCount; ++index) {
      send_voice_packet(talker);
      network->run_for(20ms);
    }
    network->run_for(500ms);
    for (std::size_t index = 0; index < listeners.size(); ++index) {
      counts[index] = get_voice_count(listeners[index]) - counts[index];
    }
    return counts;
  }

  // Returns the number of keys in the broadcasts of the next seconds.
  std::size_t count_link_keys() {
    std::set<std::uint32_t> key_ids;
    const auto filter = network->filter_frame;
    network->filter_frame = [&](const WireFrame& frame) {
      if (const auto header = is_group_frame(frame.bytes[0]) ? read_group_frame_header(frame.bytes) : std::nullopt) {
        key_ids.insert(header->key_id);
      }
      return filter(frame);
    };
    network->run_for(3s);
    network->filter_frame = filter;
    return key_ids.size();
  }

  void restart_engines() {
    for (std::size_t index = 0; index < network->get_host_count(); ++index) get_host(index).restart_engine();
  }

  void separate_nodes(std::size_t first, std::set<std::size_t> others) {
    network->filter_frame = [first, others = std::move(others)](const WireFrame& frame) {
      return !(frame.source == first && others.contains(frame.destination)) &&
             !(frame.destination == first && others.contains(frame.source));
    };
  }

  TestAuthority home;
  TestAuthority county{2000};
  std::unique_ptr<CertifiedNetwork> network;
};

// A node that lacks the policy would otherwise pass the next link key, and the packets, to the revoked one.
TEST_F(RevocationTest, ARevokedNodeHearsNoInformedNodeOnALossyMeshWhereOthersLackThePolicy) {
  constexpr std::size_t kHostCount = 20;
  constexpr std::size_t kRevoked = kHostCount - 1;
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    create_network(kHostCount, 0, 0.2, seed);
    for (std::size_t index = 0; index < kHostCount; ++index) {
      get_host(index).settings.max_pinned_peer_count = 8;
      if (index % 4 == 2) get_host(index).policy_write_duration = 15s;
    }
    start_engines({kRevoked});
    measure_voice(1, {});
    ASSERT_THAT(measure_voice(1, {kRevoked}), Each(Ge(40))) << "seed " << seed;
    get_host(1).apply_policy(home.make_policy(1, {get_key(kRevoked)}));
    network->run_for(5s);
    for (int round = 0; round < 3; ++round) {
      EXPECT_THAT(measure_voice(1, {kRevoked, 0}), testing::ElementsAre(0, Ge(40))) << "seed " << seed;
      EXPECT_THAT(measure_voice(kRevoked, {1}), Each(0)) << "seed " << seed;
    }
  }
}

// Node 0 tells only three of its peers at once, and no other two nodes are peers.
TEST_F(RevocationTest, ANodeWhosePeerTheLinkKeyExcludesAsksForThePolicy) {
  constexpr std::size_t kRevoked = 15;
  create_network(kRevoked + 1);
  network->set_certificate(0, network->make_fields(0), home.key);  // A post would tell all at once.
  for (std::size_t index = 0; index <= kRevoked; ++index) {
    get_host(index).settings.max_pinned_peer_count = get_host(index).settings.idle_peer_count = 1;
    if (index == 0 || index == kRevoked) continue;
    Certificate fields = network->make_fields(index);
    fields.peer_patterns = {get_node_name(0), get_node_name(kRevoked)};
    network->set_certificate(index, fields, home.key);
  }
  start_engines({0, kRevoked});
  get_host(kRevoked).stop_engine();
  network->run_for(2s);
  get_host(0).apply_policy(home.make_policy(1, {get_key(kRevoked)}));
  network->run_for(5s);
  for (std::size_t index = 0; index < kRevoked; ++index) EXPECT_FALSE(network->has_peer(index, kRevoked)) << index;
}

TEST_F(RevocationTest, AnInformedNodeDeliversNothingFromARevokedOneThatItHasNeverMet) {
  create_network(3);
  for (const std::size_t index : {1, 2}) {
    Certificate fields = network->make_fields(index);
    fields.peer_patterns = {get_node_name(0)};
    network->set_certificate(index, fields, home.key);
  }
  get_host(0).policy_write_duration = 15s;
  start_engines();
  ASSERT_THAT(measure_voice(2, {1}), Each(kPacketCount));
  separate_nodes(1, {2});
  network->run_for(5s);
  const MembershipPolicy policy{
      .version = 1, .revoked_keys = {compute_key_id(get_key(2))}, .revoked_tags = {make_node_tag(get_key(2))}};
  get_host(1).apply_policy(sign_policy(policy, home.key)->bytes);
  EXPECT_THAT(measure_voice(2, {0, 1}), testing::ElementsAre(kPacketCount, 0));
}

TEST_F(RevocationTest, ARevokedGuestStaysExcludedAfterRestartsAlthoughItsOwnAgencyAcceptsIt) {
  create_network(4, 2);
  start_engines({3});
  ASSERT_THAT(measure_voice(1, {0, 2, 3}), Each(kPacketCount));
  get_host(0).apply_policy(home.make_policy(1, {get_key(3)}));
  separate_nodes(3, {0, 1});
  for (int start_count = 0; start_count < 2; ++start_count) {
    network->run_for(12s);
    EXPECT_THAT(measure_voice(1, {0, 2, 3}), testing::ElementsAre(kPacketCount, kPacketCount, 0));
    EXPECT_THAT(measure_voice(3, {0, 1, 2}), testing::ElementsAre(0, 0, kPacketCount));
    EXPECT_THAT(measure_voice(2, {0, 1, 3}), Each(kPacketCount));
    restart_engines();
  }
}

TEST_F(RevocationTest, NodesThatOnlyAGuestJoinsHearEachOtherWhileTheAgenciesDisagree) {
  for (const bool is_by_county : {false, true}) {
    create_network(5, 2);
    separate_nodes(2, {0, 1, 4});
    start_engines({3, 4});
    measure_voice(0, {});
    ASSERT_THAT(measure_voice(0, {2}), Each(kPacketCount));
    network->run_for(60s);  // Idle connections end.
    get_host(is_by_county ? 3 : 0)
        .apply_policy((is_by_county ? county : home).make_policy(1, {get_key(is_by_county ? 1 : 4)}));
    network->run_for(20s);
    EXPECT_THAT(measure_voice(0, {1, 2}), Each(kPacketCount)) << is_by_county;
    EXPECT_THAT(measure_voice(2, {0, 1}), Each(kPacketCount)) << is_by_county;
  }
}

TEST_F(RevocationTest, AGuestThatWasRevokedBeforeItArrivedIsExcluded) {
  create_network(4, 2);
  for (const std::size_t index : {0, 1}) get_host(index).apply_policy(home.make_policy(1, {get_key(3)}));
  start_engines();
  network->run_for(10s);
  EXPECT_THAT(measure_voice(1, {0, 3}), testing::ElementsAre(kPacketCount, 0));
  EXPECT_THAT(measure_voice(3, {0, 1}), Each(0));
}

TEST_F(RevocationTest, AgenciesShareTheLinkKeyUnlessTheyDisagreeOnAKnownNode) {
  create_network(4, 2);
  start_engines({3});
  get_host(0).apply_policy(home.make_policy(1, {make_test_key(99)}));  // As with a typing error.
  network->run_for(15s);
  EXPECT_EQ(count_link_keys(), 1);
  get_host(0).apply_policy(home.make_policy(2, {make_test_key(99), get_key(3)}));
  network->run_for(15s);
  EXPECT_EQ(count_link_keys(), 2);
  get_host(2).apply_policy(county.make_policy(1, {get_key(3)}));
  get_host(3).stop_engine();
  network->run_for(15s);
  EXPECT_EQ(count_link_keys(), 1);
}

TEST_F(RevocationTest, AGuestsAuthorityCutsNoNodeOfAnotherOffItsGroups) {
  for (const bool has_table : {false, true}) {
    create_network(4, 1);
    for (const std::size_t index : {1, 2}) {
      Certificate fields = network->make_fields(index);
      fields.peer_patterns = {get_node_name(0), get_node_name(3)};
      network->set_certificate(index, fields, home.key);
    }
    if (has_table) get_host(3).settings.peers = network->configured_peers[3];
    start_engines({3});
    get_host(3).apply_policy(county.make_policy(1, {get_key(1)}));
    network->run_for(12s);
    EXPECT_THAT(measure_voice(1, {0, 2}), Each(kPacketCount)) << has_table;
    EXPECT_THAT(measure_voice(2, {0, 1}), Each(kPacketCount)) << has_table;
    EXPECT_THAT(measure_voice(1, {3}), Each(0)) << has_table;
  }
}

TEST_F(RevocationTest, ReplacingTablesByCertificatesSilencesNoMember) {
  create_network(4);
  std::vector<EngineSettings> certified_settings;
  for (std::size_t index = 0; index < 4; ++index) {
    Certificate fields = network->make_fields(index, index == 0 ? Role::kPost : Role::kCrew);
    fields.peer_patterns = {get_node_name(0)};
    network->set_certificate(index, fields, home.key);
    EngineSettings& settings = get_host(index).settings;
    certified_settings.push_back(settings);
    settings.peers = network->configured_peers[index];
    settings.certificate.reset();
    settings.trust_store.reset();
  }
  start_engines();
  for (std::size_t index = 0; index < 4; ++index) {
    get_host(index).settings = certified_settings[index];
    get_host(index).reload_settings();
    network->run_for(2s);
  }
  network->run_for(10s);
  EXPECT_THAT(measure_voice(1, {0, 2, 3}), Each(kPacketCount));
}

TEST_F(RevocationTest, ARemovedAuthorityLosesTheLinkKeyOnlyOnceEveryNodeHasRemovedIt) {
  create_network(4, 1);
  start_engines({3});
  const auto remove_county = [&](std::size_t index) {
    get_host(index).settings.trust_store = std::make_shared<TrustStore>(std::vector{home.authority});
    get_host(index).reload_settings();
    network->run_for(12s);
  };
  remove_county(1);
  EXPECT_THAT(measure_voice(3, {0, 2}), Each(kPacketCount));
  for (const std::size_t index : {0, 2}) remove_county(index);
  EXPECT_THAT(measure_voice(3, {0, 1, 2}), Each(0));
  EXPECT_THAT(measure_voice(1, {0, 2, 3}), testing::ElementsAre(kPacketCount, kPacketCount, 0));
}

TEST_F(RevocationTest, WiderRolesOfAnAuthorityApplyToItsKnownNodesAtAReload) {
  create_network(3, 1);
  network->set_certificate(1, network->make_fields(1, Role::kDrone), home.key);
  network->set_certificate(2, network->make_fields(2, Role::kPilot), county.key);
  start_engines({2});
  ASSERT_EQ(get_host(1).get_peer_status(2).role, Role::kGuest);
  get_host(1).settings.trust_store = std::make_shared<TrustStore>(std::vector{home.authority, county.authority});
  get_host(1).reload_settings();
  EXPECT_LE(network->measure_first_delivery({2, 1}), 100ms);
}

// The post's table has the stolen key for the spare's name, so no session can carry the policy.
TEST_F(RevocationTest, ASpareBringsThePolicyThatRevokesItsPredecessor) {
  for (const std::uint64_t other_version : {0, 7}) {
    create_network(2, 0, 0.2);
    const Key stolen_key = make_test_member("", 99).public_key;
    get_host(0).settings.peers = {network->configured_peers[0][0]};
    get_host(0).settings.peers[0].public_key = stolen_key;
    if (other_version > 0) get_host(0).apply_policy(home.make_policy(other_version, {make_test_key(98)}));
    std::vector<Key> keys = {stolen_key};
    for (std::uint64_t seed = 100; seed < 400; ++seed) keys.push_back(make_test_key(seed));
    get_host(1).apply_policy(home.make_policy(2, keys));
    network->start_engines(0s);
    EXPECT_LT(network->measure_first_delivery({1, 0}, 30s), 30s) << other_version;
  }
}

TEST_F(RevocationTest, RenewalsAndChangesOfAuthoritiesAndPoliciesCostAPilotNoCommand) {
  create_network(5, 1);
  network->set_certificate(1, network->make_fields(1, Role::kDrone), home.key);
  network->set_certificate(2, network->make_fields(2, Role::kPilot), home.key);
  start_engines({1, 4});
  const auto count_commands = [&] {
    return get_host(1).get_engine().get_node_status().classes[to_index(TrafficClass::kCommand)].delivered_packets;
  };
  const auto expect_all_commands = [&](std::string_view step) {
    const std::uint64_t previous_count = count_commands();
    network->run_traffic({{2, 1}}, 20, 20ms, 2s);
    network->run_for(20ms);
    EXPECT_EQ(count_commands() - previous_count, 100) << step;
  };
  const auto set_authorities = [&](const std::vector<Authority>& authorities) {
    for (const std::size_t index : {1, 2, 0}) {
      TrustStore store(authorities);
      for (const auto& policy : get_host(index).settings.trust_store->get_policies()) {
        std::ignore = store.add_policy(policy->bytes);
      }
      get_host(index).settings.trust_store = std::make_shared<TrustStore>(std::move(store));
      get_host(index).reload_settings();
      expect_all_commands("authorities");
    }
  };
  const auto replace_certificates = [&](const TestAuthority& signer) {
    for (const std::size_t index : {1, 2, 0}) {
      Certificate fields = *get_host(index).settings.certificate;
      ++fields.serial;
      // The daemon stores a confirmation for one authority.
      if (&signer != &home) get_host(index).settings.policy_standing = PolicyStanding::kUnknown;
      network->set_certificate(index, fields, signer.key);
      get_host(index).reload_settings();
      expect_all_commands("certificate");
    }
  };
  expect_all_commands("start");
  replace_certificates(home);
  get_host(0).apply_policy(home.make_policy(1, {get_key(3), get_key(4)}, {{get_node_name(1), {get_node_name(2)}, 1}}));
  expect_all_commands("policy");
  const TestAuthority successor(3000);
  set_authorities({successor.authority, home.authority});
  replace_certificates(successor);
  set_authorities({successor.authority});
}

}  // namespace
}  // namespace kestrel
