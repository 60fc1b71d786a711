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
The list stays for that reason, and because it refuses before anything is written.
