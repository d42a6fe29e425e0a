#!/usr/bin/env python3
"""A spare with a new key takes a revoked post's name and address, and the policy reaches every node.

The fleet is on LTE, with `peers = "post-*"`. The post is lost. The operator follows "Replace a key" in
docs/configuration.md, starts the spare at the post's endpoint, and applies the policy on it and on engine-1.
engine-2 must then reach the spare. --control applies the policy on engine-2 as well.
"""

from lib_member import IS_CONTROL, deploy_fleet_files, generate_fleet, poll_until, run_case

DEFAULTS = '[defaults]\npeers = "post-*"\n'


def check_replacement(network):
    post, first, second = (network.add_node(name).join_lte() for name in ("post-1", "engine-1", "engine-2"))
    roles = {post: "post", first: "crew", second: "crew"}
    generate_fleet(network, roles, DEFAULTS)
    for node in roles:
        deploy_fleet_files(node).start_daemon()
    post.wait_for_contact(first, second)

    post.stop_daemon()
    (post.directory / "state").rename(post.directory / "lost-state")
    for name in ("private.key", "public.key"):
        (network.directory / "nodes/post-1" / name).unlink()
    authority = generate_fleet(network, roles, DEFAULTS)
    deploy_fleet_files(post).start_daemon()
    for node in (post, first, second) if IS_CONTROL else (post, first):
        node.apply_policy((authority.directory / "policy").read_text())
    first.wait_for_contact(post)
    has_contact = poll_until(lambda: second.can_ping(post), 45)
    print(f"policies on engine-2: {second.list_policy_versions()}")
    print(*(line for line in second.read_log().splitlines() if "refused" in line), sep="\n")
    return [] if has_contact else ["engine-2 did not reach the spare post within 45 s"]


run_case(check_replacement)
