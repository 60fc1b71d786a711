# Power cuts in unit tests, and names on Lustre

## The problem

With both syncs removed from a bundle's commit, the tests of six packages and two fault scenarios passed. Killing a
process loses nothing that the kernel holds, so no test could tell a synced file from another.

## The layer

- A file system in memory, as Pebble has, needs every read and every `Statfs`, `Fallocate` and `flock` behind one
  interface, and would not run direct I/O. Not built.
- Chosen: `vfs` wraps only the operations that change files, and they run on a real directory. After each, `powercut`
  looks at the directory and records, for each inode, what was last synced and what has changed since. It writes out
  what a boot might find, and the test opens that with the real code. A change that bypasses `vfs` is still seen, as unsynced.
- The observer is one for the process, so nothing has to be passed down to the store, the disk or an export. The price is
  that these tests cannot be parallel. Together they take about 5 s.

The first outcomes were: nothing unsynced, only names, only bytes, and two random mixes. One mutant survived them, the sync
between an export's ranks and its summary. Losing each unsynced name in turn, and keeping the rest, kills it every time.

The layer found two faults, both in that day's code or beside it. The note of `kedge files restore` could outlive the swap
that it vouches for. And under the Lustre rule an export's summary could outlive a rank's name; it is now written as the store writes.

## Mutation

Each call was removed alone, with `go test -overlay`, and the tests named `PowerCut` were run. All 18 fail.

| Removed | Fails on |
|---|---|
| `vfs`: the sync itself | both |
| `vfs.SyncName`: the file's step, its chmod, its sync (3) | Lustre |
| `vfs.SyncName`: the directories; `vfs.MakeDir`: the parent (2) | POSIX |
| Store: the file before its name; the name (2) | both |
| Store: the directory after a delete | POSIX |
| Disk: the file and the directory in `Commit`; the directory in `Remove` and in `Mount` (4) | POSIX, the only rule for a node's disk |
| Archive: the tree of an export and of a restore, and each entry of a tree (3) | both |
| Archive: the directory before a summary, and before a note (2) | POSIX |

## Lustre

Read in lustre-release, and not run. `ll_fsync` in 2.15.5 always calls `md_fsync`. In 2.16.1 it does so only for a regular
file, and only while `lli_synced_to_mds` is false, which is until the first sync and again after a setattr, an xattr or an
ACL. The head of 2.17 does the same with `lli_need_sync_to_mds`. So "sync, rename, sync the directory" leaves the rename in
the metadata server's memory. Clients replay it if the server alone restarts; if the client has gone too, it is lost.

| Option | |
|---|---|
| Sync the file again after the rename | The first idea. The client drops it, since it is not the first sync. A test keeps this. |
| `syncfs` | 2.16.1 has no `sync_fs` operation. |
| Create and sync an empty file beside it | Needs an inode on a full store, and in a striped directory may go to another server. |
| Chosen: chmod the file to the mode that it has, then sync it | The chmod clears the flag. `mdt_object_sync` then commits if the file's version is past the last commit, and rename and link both set that version. |

A server commits in order, so this also keeps earlier names, such as new directories. That argument is for one metadata
server; across several, it rests on Lustre's own ordering of remote directories. A deletion has no file to sync, and is
kept with the next new name.

It is done on every file system, with no detection. A small `Put` on ext4 went from 1.9-2.1 ms to 2.9-3.1 ms (three
alternating runs, load average 84 on 32 cores). A bundle on a node's disk does not pay it, and a commit record does.
