add_kestrel_module(engine kestrel_identity kestrel_fec kestrel_traffic kestrel_link kestrel_path kestrel_bulk
                   absl::flat_hash_map absl::btree absl::inlined_vector)

# The excluded tests require one group key or one copy for a node, and each shard has its own.
add_sharded_tests(engine "AdmissionTest.*:DiscoveryTest.*:\
MembershipTest.*:RelayTest.*:MulticastTest.*:LifecycleTest.*:*EitherSideTest.*:NodeMemoryTest.*:*ToAnIdleTarget-\
*ByBroadcastAlone:*InOneCopy:*ToUnicastAndBack:*KeyWhenAPeerIsRevoked")
