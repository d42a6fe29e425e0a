#!/bin/bash
# A file upload on an idle, lossless mesh of 50 Mbit/s must reach half of that rate.
# The mesh is a bridge, and a tbf qdisc limits the port toward the post.
# Exits with 1 if the rate is lower, 0 if not, and 2 if the setup failed. --control sets `shared = false` on the link.
set -Eeu
trap 'exit 2' ERR
PATH=$(realpath "${BIN_DIRECTORY:-/nonexistent/bin}"):$PATH
link_keys=''; [ "${1:-}" != --control ] || link_keys=', shared = false'
min_rate_kbit=25000 prefix=usr$$ namespaces=() daemon_pids=()
work_directory=$(mktemp -d); cd "$work_directory"
# shellcheck disable=SC2317  # The EXIT trap calls it.
remove_fleet() {
  trap - ERR; set +e
  ((${#daemon_pids[@]} == 0)) || kill "${daemon_pids[@]}"
  wait; for namespace in "${namespaces[@]}"; do ip netns delete "$namespace"; done; rm -rf "$work_directory"
}
trap remove_fleet EXIT
add_namespace() { ip netns add "$prefix-$1"; namespaces+=("$prefix-$1"); }

add_namespace switch; ip -n "$prefix-switch" link add mesh up type bridge
printf 'link = [{ name = "mesh", type = "udp", interface = "mesh0"%s }]\n' "$link_keys" >fleet.toml
printf '[defaults]\nstate_directory = "state"\ncontrol_socket = "api.sock"\nlinks = [{ name = "mesh" }]\n' >>fleet.toml
names=(post-1 engine-1) index=0
for name in "${names[@]}"; do
  index=$((index + 1)) role=crew; [ "$name" != post-1 ] || role=post
  printf '[[node]]\nname = "%s"\nrole = "%s"\naddress = "10.99.0.%s/16"\n' "$name" $role $index >>fleet.toml
  add_namespace "$name"
  ip -n "$prefix-switch" link add "$name" up master mesh type veth peer name mesh0 netns "$prefix-$name"
  ip -n "$prefix-$name" address add "192.168.10.$index/24" dev mesh0; ip -n "$prefix-$name" link set mesh0 up
done
tc -n "$prefix-switch" qdisc add dev post-1 root tbf rate 50mbit burst 20k latency 50ms
kestrel fleet fleet.toml >/dev/null
for name in "${names[@]}"; do
  ip netns exec "$prefix-$name" kestreld --config "$PWD/nodes/$name/kestrel.toml" >"$name.log" 2>&1 &
  daemon_pids+=($!)
done
export KESTREL_SOCKET=$PWD/nodes/engine-1/api.sock
kestrel wait post-1 --timeout 10 >/dev/null; sleep 3
head -c 120000000 /dev/urandom >flight.log
(sleep 10; kestrel status post-1 | grep -E '^PEER +LINK|^post-1 +mesh') &
kestrel --json send --to post-1 --timeout 15 flight.log >progress.jsonl 2>/dev/null || true
done_bytes=$(grep -oP '"done_bytes":\K[0-9]+' progress.jsonl | tail -n 1)
rate_kbit=$((${done_bytes:?} * 8 / 15000))
echo "uploaded $done_bytes bytes in 15 s: $rate_kbit kbit/s on a mesh of 50000 kbit/s"
((rate_kbit >= min_rate_kbit)) && exit 0
echo "VIOLATION: expected at least $min_rate_kbit kbit/s"
exit 1
