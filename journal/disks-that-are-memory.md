# Disks that are memory

**Problem.** "Saved" promises a copy that survives a power cut. The agent judged `--dir` by the type that `statfs` gives.
A stateless node boots into an overlay whose upper layer is tmpfs, and there the type is "overlay". So the default directory
passed, and a test that unmounted the overlay lost a saved checkpoint. A file system on zram, on a RAM disk, or on a loop
device over tmpfs passed for the same reason.

**Block devices** are followed through sysfs: from a partition to its disk, from a volume to its parts, and from a loop
device to the directory of its file, which is then judged like any other.

**Overlays** are harder, because the path of the upper layer is usually out of reach. That is so after a stateless node has
switched roots, and also in a container whose upper layer is on a good disk.

| Option | Outcome |
|---|---|
| Refuse every overlay | Not built. It refuses every container, and most people first try Kedge in one. |
| Follow `upperdir` in the mount table | Works only while the path is visible. Kept as the second step, since it finds zram under an overlay. |
| Take a failed `FIEMAP` for memory | Not built. It fails on ZFS too, so it proves nothing. |
| The size of an empty directory | Chosen. tmpfs makes up 20 bytes an entry (`BOGO_DIRENT_SIZE` in `mm/shmem.c`), so a new directory has 40 bytes and no block, and an overlay passes that through. ext4 gives 4,096. |

The test mounts each case for real, and detaches the tmpfs under one overlay. It was run on one kernel only. If a kernel ever
changed that size, the probe would miss, and a visible `upperdir` would still be followed.

An overlay mounted `volatile` ignores syncs, so it is refused too.

**Still unseen:** ZFS or a
second Btrfs device on memory, and a virtual machine's disk that its host keeps in memory.
