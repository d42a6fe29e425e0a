# What does a state file that cannot be read mean?

## The problem

0.3.0 took an unreadable or missing file for an empty one, read it once, and then replaced it. A late mount made a drone
obey a revoked pilot, and a wrong owner erased a revocation for good. One file was written on the main loop, so a
stalled disk stopped revocations and the watchdog.

## Decisions

The wrong guess was that "unknown" can be detected at the start: an empty mount point looks like an empty disk. So
`StateFile` never decides that the file is empty.

- It replaces only a file that it has read or written, by device and inode. It checks each second, and loads any other file. The owner merges it, and the last content is written after 10 s if the owner has set none.
- One directory descriptor serves the check and the write, so a disk that is mounted between them keeps its file.
- A file that vanishes is written again. A file that has the content is left alone, because a change of the directory voids the store's record of a clean stop: with a late mount that happened in 4 of 10 reboots.
- A file that a run has created is removed once a disk has been mounted over it and has the content, because a later run without the disk would take it for the disk's. Mount ids tell that from an unmount.
- A reload reads the configuration on a thread.

## Routes of certified networks

`open_tunnel` routes the prefixes of the stored certificates, and waits up to 500 ms for them. If the file is missing or
unreadable, the kernel's routes stay until it has been loaded. A boot has no such routes, so the daemon keeps a copy of
the prefixes in systemd's `CacheDirectory`, with a note if the state was on another device. The copy counts while it is
not. Two other ways were rejected without a trial. Routing all private networks into the tunnel meanwhile would cut a
node with a dead disk off its carrier's DNS. Ordering the network after the mount would delay it by systemd's 90 s when
the disk is dead.

## Costs and limits

- Each file's thread wakes once a second.
- A drone whose disk never mounts obeys a revoked pilot that it lists as a `[[peer]]` (100 of 100 commands), with an alert if the directory is missing. It cannot be told from a drone with an empty disk, and refusing would ground it.
- A run whose disk never mounts leaves its files below a writable mount point. For the next such run they are an old disk.
- After a wipe of the state directory, the routes of earlier peers stay until the next start.
