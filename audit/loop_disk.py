"""An ext4 file system on a loop device, which can lose its unsynced writes as a disk without power does."""

import fcntl
import os
import struct
from pathlib import Path

from audit.fleet import run_command

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def mount_image(mount_point: Path) -> None:
    """With commit=600, only a sync commits the journal."""
    run_command("mount", "-o", "loop,commit=600", mount_point.with_suffix(".img"), mount_point)


def create_loop_disk(mount_point: Path, size_mib: int) -> None:
    run_command("mkfs.ext4", "-q", mount_point.with_suffix(".img"), f"{size_mib}M")
    mount_image(mount_point)


def drop_unsynced_writes(mount_point: Path) -> None:
    """The parent of mount_point must propagate mounts to the daemons' namespace."""
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)
    # Any mount namespace can keep the old file system, so the new one needs its own image and loop device.
    image = mount_point.with_suffix(".img")
    run_command("cp", "--sparse=always", image, image.with_suffix(".new"))
    image.with_suffix(".new").replace(image)
    run_command("umount", "--lazy", mount_point)
    mount_image(mount_point)
