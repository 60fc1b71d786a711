# Showing that two nodes' disks are distinct

**The problem.** Shared file systems were known by a list of magic numbers, and by a lock on the directory. FUSE was not on the list, and its locks stay on the client. Two domains then kept their copies in one directory.

| Option | Why not |
|---|---|
| Add FUSE to the list | It refuses local FUSE mounts, and misses the next file system. |
| Demand a block device | It refuses ZFS and most containers, and passes GFS2. |
| Leave a mark with the node's name | A dead node's mark looks the same as a living one's. |
| Every node looks for every other's file | Four million lookups at 2,048 nodes. |

**Chosen: two checks, both on the disk's random ID.** It is created exclusively, so two agents in one directory get the same, and the leader admits each ID once.
That misses `--dir /shared/$HOSTNAME`. So each node is also told where its partners and stand-ins keep their IDs, from their mount points, and looks there on its own file system. Finding one proves that the two are one.
Only those pairs ever count as two domains.

The first version looked in the background and exited on a find, which left a moment in which a save could commit. Now the node offers no bundle until the look has answered.
Waiting inside the orders was rejected, since a hung disk must not stop a node. A disk that is out of use takes no copies, so the wait ends there.

**Limits.** Agents on one mount of one kernel are exempt, as a local cluster needs. Nodes that each mount only their own part of a shared file system cannot see each other, nor can two block devices of one array.
The list stayed at first for that reason, and because it refuses before anything is written.

## Only proof counts

The [first of those limits](bugs/shared-dir-in-own-parts.md) broke promise 1. "Demand a block device" had been rejected without being built, and most of its cost could be avoided. It has now replaced the eleven magic numbers of shared file systems.

| What holds `--dir` | The proof |
|---|---|
| ext4, XFS and the like | Its device is in `/sys/dev/block`. A major number other than 0 would not do, since a file system may make one up. |
| A partition, volume or loop device | The same for all that lies under it. |
| Btrfs or ZFS | Its type, since neither can be mounted by two kernels. ZFS was not tried. |
| An overlay | The same for its upper layer. |
| A container's overlay, whose upper layer is out of view | A new file answers `FS_IOC_FIEMAP`, which FUSE and tmpfs do not. |

All else is refused before anything is saved. `KEDGE_LOOP_IS_DISK=1` vouches for any such directory, though never for one that is known to be memory. Its name is now too narrow, but 0.4.0 has it, and one declaration is better than two.
The look for the partner's ID stays, for a wrong declaration and for GFS2.

**Cost.** Local FUSE mounts, `fuse-overlayfs`, virtiofs, an overlay on ZFS that is out of view, and containers with no `/sys` need the declaration. With it, NFS is no longer refused by type.

**Limits.** A block device may itself be remote, as two volumes of one array are.
