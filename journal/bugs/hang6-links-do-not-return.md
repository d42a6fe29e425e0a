# Links did not return after changes of the host's network

**Found by** independent testers and reviewers (models).

| Fault | Cause | Fix |
| --- | --- | --- |
| `gateway` with `rp_filter = 2` failed without a default route | The reverse-path check does not use the rule for bound sockets | A rule for each of the link's addresses |
| A deleted rule stayed deleted | It was added once | `LinkManager` compares the rules after each change |
| A name with A and AAAA records left an IPv4 link dead | All links used the first address | Each link takes the first to which it has a route |
| A second blocked pair of ports was final | Only one other pair was tried | All four are |
| A NAT change on a metered link stopped inbound commands | The next ping was 25 s away | A stream that stops causes a ping |
| `default` traffic stalled after an MTU black hole | Resends kept their size | They are split |

**Tests.** `tests/daemon/link_manager_test.cpp`, `tests/daemon/config_update_test.cpp`, `tests/engine/path_change_test.cpp` and `scenarios/nat-metered-rebinding.toml`.
