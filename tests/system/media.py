#!/usr/bin/env python3
"""Sends real ffmpeg streams through the lab and compares what arrives with a local decode."""

import argparse
import collections
import contextlib
import dataclasses
import subprocess
import sys

from lab_driver import TIMEOUT_S, Fleet, exit_if_unsupported, run_program

FFMPEG = ("ffmpeg", "-nostdin", "-y", "-loglevel", "fatal")
GOP_FRAME_COUNT = 30
RECEIVE_TIMEOUT_S = 8
TARGET_RATIO = 0.98

# Every frame of these sources is distinct, so a hash identifies it.
VIDEO_SOURCE = f"-f lavfi -i testsrc2=size=1280x720:rate=30 -g {GOP_FRAME_COUNT} -preset ultrafast -tune zerolatency"
H264_ENCODER = f"{VIDEO_SOURCE} -c:v libx264"
H265_ENCODER = f"{VIDEO_SOURCE} -c:v libx265 -x265-params log-level=none:open-gop=0"
OPUS_ENCODER = "-f lavfi -i anoisesrc=seed=1 -c:a libopus"


@dataclasses.dataclass(frozen=True)
class MediaFormat:
    encoder: str
    port: int
    rtp_map: str | None  # None for MPEG-TS.
    is_audio: bool = False
    packet_size: int | None = None  # None for ffmpeg's default of 1,472 bytes.

    @property
    def payload_type(self):
        return 111 if self.is_audio else 96


FORMATS = {
    "h264-rtp": MediaFormat(H264_ENCODER, 5600, "H264/90000", packet_size=1200),
    "h265-rtp": MediaFormat(H265_ENCODER, 5602, "H265/90000", packet_size=1200),
    "mpeg-ts": MediaFormat(H264_ENCODER, 5604, None, packet_size=1316),
    "default-ts": MediaFormat(H264_ENCODER, 1234, None),
    "other-ts": MediaFormat(H264_ENCODER, 1235, None),
    "default-rtp": MediaFormat(H264_ENCODER, 41000, "H264/90000"),
    "opus-rtp": MediaFormat(OPUS_ENCODER, 5004, "opus/48000/2", is_audio=True),
}


@dataclasses.dataclass(frozen=True)
class FrameCounts:
    sent: int
    decoded: int
    identical: int


def get_hash_options(media_format, output_file):
    # Opus is compared by packet: its decoder is recursive, so one concealed packet changes all later samples slightly.
    options = ("-c", "copy") if media_format.is_audio else ("-fps_mode", "passthrough")
    return (*options, "-f", "framemd5", output_file)


def read_hashes(path):
    lines = path.read_text().splitlines() if path.exists() else []
    return collections.Counter(line.split(",")[5].strip() for line in lines if not line.startswith("#"))


def prepare_receiver(media_format, directory):
    """Returns ffmpeg's input options."""
    if media_format.rtp_map is None:
        url = f"udp://0.0.0.0:{media_format.port}?timeout={RECEIVE_TIMEOUT_S * 1_000_000}"
        return ("-analyzeduration", 1_000_000, "-f", "mpegts", "-i", url)
    description = directory / "stream.sdp"
    description.write_text(
        "v=0\nc=IN IP4 0.0.0.0\n"
        f"m={'audio' if media_format.is_audio else 'video'} {media_format.port} RTP/AVP {media_format.payload_type}\n"
        f"a=rtpmap:{media_format.payload_type} {media_format.rtp_map}\n"
    )
    options = f"-protocol_whitelist file,udp,rtp -buffer_size 2000000 -listen_timeout {RECEIVE_TIMEOUT_S}"
    return (*options.split(), "-i", description)


def get_sender_options(media_format):
    target = f"post-1:{media_format.port}" + (
        f"?pkt_size={media_format.packet_size}" if media_format.packet_size else ""
    )
    if media_format.rtp_map is None:
        return ("-f", "mpegts", f"udp://{target}")
    return ("-payload_type", media_format.payload_type, "-f", "rtp", f"rtp://{target}")


def transfer_stream(fleet, name, duration_s, video_kbit, drain_timeout_s=TIMEOUT_S):
    """Sends the format `name` from drone-1 to post-1 in real time."""
    media_format = FORMATS[name]
    directory = fleet.directory / name
    directory.mkdir()
    # MPEG-TS repeats the parameter sets with each keyframe.
    clip = directory / ("clip.ogg" if media_format.is_audio else "clip.ts")
    expected_file, received_file = directory / "expected.md5", directory / "received.md5"
    rate = f"{32 if media_format.is_audio else video_kbit}k"
    run_program(*FFMPEG, *media_format.encoder.split(), "-b:v", rate, "-b:a", rate, "-t", duration_s, clip)
    run_program(*FFMPEG, "-i", clip, *get_hash_options(media_format, expected_file))

    receiver_options = (*prepare_receiver(media_format, directory), *get_hash_options(media_format, received_file))
    receiver = fleet.start_server("post-1", media_format.port, *FFMPEG, *receiver_options)
    fleet.run_command("exec", "drone-1", *FFMPEG, "-re", "-i", clip, "-c", "copy", *get_sender_options(media_format))
    # ffmpeg exits by itself after several receive timeouts. The signal is faster, but loses its last few frames.
    with contextlib.suppress(subprocess.TimeoutExpired):
        receiver.wait(drain_timeout_s)
    receiver.terminate()
    receiver.wait(TIMEOUT_S)
    expected, received = read_hashes(expected_file), read_hashes(received_file)
    return FrameCounts(expected.total(), received.total(), (expected & received).total())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loss", type=float, default=0.3, help="on every link (default: %(default)s)")
    parser.add_argument("--duration", type=int, default=30, help="seconds for each format (default: %(default)s)")
    parser.add_argument("--video-kbit", type=int, default=4000, help="default: %(default)s")
    parser.add_argument("--format", action="append", choices=FORMATS, help="default: all")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    exit_if_unsupported()

    has_passed = True
    print(f"{'format':11} {'sent':>6} {'decoded':>8} {'identical':>10} {'of decoded':>11} {'of sent':>8}")
    with Fleet("--seed", arguments.seed, "--quiet") as fleet:
        for medium in ("radio", "mesh", "lte"):
            fleet.run_command("set", medium, f"loss={arguments.loss}")
        fleet.wait_for_tunnel()
        for name in arguments.format or FORMATS:
            counts = transfer_stream(fleet, name, arguments.duration, arguments.video_kbit)
            decoded_ratio, sent_ratio = counts.identical / max(counts.decoded, 1), counts.identical / counts.sent
            print(
                f"{name:11} {counts.sent:6} {counts.decoded:8} {counts.identical:10}"
                f" {decoded_ratio:11.2%} {sent_ratio:8.2%}",
                flush=True,
            )
            has_passed &= min(decoded_ratio, sent_ratio) >= TARGET_RATIO
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
