# Self-contained archives

**Problem.** `kestreld` links 28 shared libraries of Debian 12, with sonames such as `libabsl_hash.so.20220623` and `libfmt.so.9`. A Jetson's Ubuntu has other
versions, and OpenWrt has musl, so neither can start it.

| Option | Result |
| --- | --- |
| Static linking | Debian has no static library of toml++, libmnl, ISA-L, spdlog, fmt or libsystemd, so six projects would have to be built from source for two architectures. `sample_clocks` also uses `dlsym`, and the lab preloads a clock shim. Not built. |
| A launcher script that runs the bundled loader | It needs a shell, and `/proc/self/exe` would name the loader, through which the lab finds the daemon. Not built. |
| **The loader and libraries under a fixed prefix** | Chosen. `patchelf` sets the interpreter and `DT_RPATH` of the programs that the tests ran, so x86-64 needs no second build. The cost is that the archive works only at `/opt/kestrel`. |

The x86-64 archive has 15.7 MB, and the arm64 one 12.5 MB. glibc 2.36 resolves names from files and DNS without
loadable modules, so the archive has none.

**Checks.** `ArchiveTest` unpacks it in otherwise empty roots, where two daemons with only `/proc`, `/dev/net/tun` and `/etc/hosts` resolve a name and transfer a file.
For arm64 it runs `kestreld --version` and a simulation under qemu-user, which lacks socket options that the daemon needs.

One manual run booted Debian's arm64 kernel 6.1 under qemu-system, with a root of BusyBox and the archive. Two daemons from `kestrel fleet` answered pings, and a file of 3 MB arrived with its hash.
The first attempt had loaded only `nf_tables`, and the daemon reported that it could not write its packet filter. That filter also needs `nft_fib_inet`, which the manual now names.

**The kernel.** Linux 5.8 is derived from the newest feature that the code uses (`STATX_MNT_ID`; `UDP_GRO` and `SO_BINDTOIFINDEX` need 5.0). 6.1 is the oldest kernel that was run.
