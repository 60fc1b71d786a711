# Stores without hard links

Only one writer may create the store log's next entry, and the entry must be whole once it has its name. A directory did that by `link(2)`, which DAOS lacks. A model read DAOS's source, as of the end of 2026, for what it has. No real DAOS was run.

## What dfuse does

| Call | In the source | Use |
|---|---|---|
| `link` | Has no handler | None |
| `open` with `O_EXCL`, `mkdir`, `symlink` | A conditional insert on the server, so exclusive | The file would be seen half-written. A link or directory in its place would change the format, and every reader. |
| `rename` with `RENAME_NOREPLACE` | Passed on to `dfs_move_internal`, which looks the name up, and then inserts it conditionally | **Chosen.** The file is whole, and the store looks like any other. |
| Plain `rename` onto a name | Removes the old entry, and then inserts the new. Only the balanced mode makes that one transaction. | See below. |

The surprise was the last row. The missing links are the lesser trouble: in the default mode, a node that dies between those steps leaves no file. The lease and the notice bear that, as they bear a purge. But a bundle that is written a second time, by a hedge, could be lost from a durable checkpoint until the leader's look for kept files finds that. So the manual asks for the balanced mode. dfuse shows neither that nor its caching in the mount table, so `kedge doctor` can only name them.

## Whom to believe

The first plan was to take any file system on which the probe's second rename fails. That proves nothing. The kernel refuses a name that it knows to be taken before it asks the file system, so one that ignores the flag passes on one node, and lets two nodes both win. Mounts of object stores are likely to be such, and their lack of links had kept them out.

So the rename is used on the kernel's own file systems, which refuse the flag if they cannot honour it, as NFS does, and on `fuse.daos`. Any other in user space is refused as before. The link is always tried first, so nothing changes where there is one.

## NFS

The store's suite on a real NFS server, which another model ran, showed three things that no imitation had:

- A file that is deleted while it is open stays as `.nfs…`, and was listed. It is now hidden, and a sweep removes it if it can.
- A read of a file that another node replaces fails with `ESTALE`: 21 of 600 racing reads of a lease. `Get` now opens the name again.
- The sync of a name that another node has just replaced failed likewise, in 2 of 600. Such a file has no name to keep.

`kedge doctor` warns of an NFS mount that lacks `lookupcache=positive`, or has `nocto`. It does not fail, since a link is exclusive either way, and a stale name costs only time.
