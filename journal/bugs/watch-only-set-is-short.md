# A job's only set is saved though it is cut short

Script: `test/privileged/watch/watch-only-set-is-short.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A job's only set is cut short, and becomes durable. The next run ends with 0 and a wrong result.

**Cause,** by the finder's reading. whole.go:85: the only set has nothing to be judged by.

**Fix.** The stump is the same as the file of a right program with a smaller array, so Kedge looks for what cuts a write short (`watched/stumps.go`).

- A file that ends at a limit of the program's is a stump. The limits used to be read only when a set was inspected, and the program had gone by then. Now a watcher also reads them at each listing until the job has saved, and `kedge run` reads those of the processes that it starts, after their exit and before it reaps them. All nodes' limits count for a shared file.
- Until the job has saved, each inspection writes a page beside the set. If that fails for room or quota, an only set with a file of whole sectors is refused. So is a fixed name's first version.

| Another way | Why not |
|---|---|
| Refuse every only set that has no `--check` | The manual of 0.5.0 says that it is saved. The refusal would come after the work, and lose a set that lies on the nodes' own storage. |
| Refuse any size that is a whole number of blocks | That is most raw arrays. |
| Hear of each failed write | That takes ptrace or seccomp on ranks that Kedge does not start. |

**Test.** The script, and `test/privileged/watch/watch-only-set-fills-disk.sh`. Both failed before the fix.

**Cost** (reasoned). Until its first save, a node that lists sets also reads `/proc`, between every 50 ms and every 5 s. A whole only set on a disk that is exactly full is refused, and needs `--check`.

**What remains.** A disk that has room again by the end leaves no trace. Nor does the limit of a process that Kedge neither started nor saw at a listing. Such a run has the files and the status of a right one, so only `--check` tells them apart. A resumed job that writes a whole set is ended for its size.

That is [an open bug of its own](watch-only-set-disk-recovers.md).

**Since then,** a job with no starting set must [give a `--check`](../declaring-a-watched-start.md), and Kedge no longer looks for limits or full disks. The script gives the size.
