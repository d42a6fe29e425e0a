#!/bin/bash
# On a steady link of 1 Mbit/s, the fallback of a 4 Mbit/s stream must play without freezes (docs/video.md).
# The link is a tbf qdisc with a burst of 4 kB. The daemon overestimates its rate and retries the main stream, and each
# retry freezes the picture for 1 s. The remedy must also not recommend a fallback that is already in use.
# Exits with 1 if either shows, 0 if not, and 2 if the setup failed. --control leaves the link unshaped. Requires ffmpeg.
set -Eeu
trap 'exit 2' ERR
PATH=$(realpath "${BIN_DIRECTORY:-/nonexistent/bin}"):$PATH
prefix=usr$$ namespaces=() child_pids=()
work_directory=$(mktemp -d); cd "$work_directory"
# shellcheck disable=SC2317  # The EXIT trap calls it.
remove_fleet() {
  trap - ERR; set +e
  ((${#child_pids[@]} == 0)) || kill "${child_pids[@]}" 2>/dev/null
  wait; for namespace in "${namespaces[@]}"; do ip netns delete "$namespace"; done; rm -rf "$work_directory"
}
trap remove_fleet EXIT
add_namespace() { ip netns add "$prefix-$1"; namespaces+=("$prefix-$1"); }
start_program() { local name=$1; shift; ip netns exec "$prefix-$name" "$@" >>"$name.log" 2>&1 & child_pids+=($!); }
create_clip() { # Usage: create_clip FILE RATE_KBIT SIZE
  ffmpeg -nostdin -v error -f lavfi -i "testsrc2=s=$3:r=30,noise=alls=12:allf=t" -frames 120 -c:v libx264 -preset ultrafast \
    -tune zerolatency -b:v "$2k" -maxrate "$2k" -bufsize "$(($2 / 5))k" -g 30 -sc_threshold 0 -pix_fmt yuv420p "$1"
}

create_clip 5600.ts 4000 640x360; create_clip 5700.ts 250 320x180
cat >fleet.toml <<'END'
link = [{ name = "lte", type = "udp", interface = "wwan0" }]
rule = [{ class = "video", ports = 5600, fallback_ports = 5700 }]
defaults = { state_directory = "state", control_socket = "api.sock" }
node = [
  { name = "post", role = "post", address = "10.99.0.1/16", links = [{ name = "lte", endpoint = "203.0.113.1" }] },
  { name = "drone", role = "drone", address = "10.99.0.7/16", links = [{ name = "lte" }] },
]
END
kestrel fleet fleet.toml >/dev/null
add_namespace router; ip netns exec "$prefix-router" sysctl -qw net.ipv4.ip_forward=1
for entry in post:203.0.113 drone:100.64.0; do
  name=${entry%:*} subnet=${entry#*:}
  add_namespace "$name"
  ip -n "$prefix-router" link add "$name" up type veth peer name wwan0 netns "$prefix-$name"
  ip -n "$prefix-router" address add "$subnet.254/24" dev "$name"
  printf 'address add %s.1/24 dev wwan0\nlink set wwan0 up\nroute add default via %s.254\n' "$subnet" "$subnet" | ip -n "$prefix-$name" -batch -
  start_program "$name" kestreld --config "$PWD/nodes/$name/kestrel.toml"
done
export KESTREL_SOCKET=$PWD/nodes/drone/api.sock
kestrel wait post --timeout 10 >/dev/null
[ "${1:-}" = --control ] || tc -n "$prefix-router" qdisc add dev post root tbf rate 1mbit burst 4k latency 200ms
for port in 5600 5700; do
  start_program drone ffmpeg -nostdin -v error -re -stream_loop -1 -i $port.ts -c copy -f rtp "rtp://10.99.0.1:$port?pkt_size=1200"
done
sleep 5
ip netns exec "$prefix-post" python3 - >freezes <<'END'
import socket, time
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("", 5600))
receiver.settimeout(10)
start_time, frame_times = time.monotonic(), []
while time.monotonic() < start_time + 30:
    if receiver.recv(2000)[1] & 0x80:  # The RTP marker bit ends a frame.
        frame_times.append(time.monotonic() - start_time)
for earlier, later in zip(frame_times, frame_times[1:]):
    if later - earlier > 0.7:
        print(f"VIOLATION: no complete frame for {later - earlier:.1f} s at {earlier + 5:.1f} s")
END
kestrel status >status.txt; grep -E -A1 '^warning|^PEER +(STATE|STREAM)' status.txt
if grep -q 'its fallback is sent' status.txt && grep -q 'give the stream a fallback' status.txt; then
  echo 'VIOLATION: the remedy is "give the stream a fallback" while its fallback is sent' >>freezes
fi
cat freezes
[ -s freezes ] && exit 1
exit 0
