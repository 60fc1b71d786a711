# Two nodes' parts of one shared file system count as two disks

Script: `shared-dir-in-own-parts`. A model that tested [distinct disks](../distinct-disks.md) made the limit that is stated there repeat.

**How it shows.** Each node mounts only its own directory of a shared FUSE file system, and has `--dir` there, against the manual. No agent objects.
An undrained checkpoint is then lost with that file system. The shared file systems that Kedge knows by type are refused however they are mounted.

**Why it stayed.** Neither node can reach any file of the other, so nothing proves the two to be one.

| Option | Why not |
|---|---|
| Refuse a mount whose root is not `/` | It passes this script, misses a server that exports each part, and refuses containers. |
| Compare the mounts' sources or sizes | Like nodes have like disks, with one name and size. |
| Write on one node, and watch the other's free space | Ranks write at the same time, and a quota hides it. That is a guess either way. |
| Refuse FUSE unless the user vouches for it | It stops jobs on local FUSE mounts that follow the manual, and misses two volumes of one array. |

**Fixed** by [turning the rule round](../distinct-disks.md#only-proof-counts): a directory that cannot be traced to a block device is refused.
