# A job on new nodes started over because its store was not mounted

Script: `unmounted-store-new-nodes`. It is what [the first fix](store-not-mounted.md) had left, and the README admitted it. A model that fixed the store repeated it.

**How it showed.** The next allocation was on nodes that had never served the job. They made a new store in the bare mount point, and the restore answered "no checkpoint yet".

**Cause.** The only evidence of a missing mount was a note on each node's own disk.

**Fix.** Before an agent makes a store, it reads `/etc/fstab`. It refuses if a file system is listed there that would hold the store, and neither that nor one below it is mounted.
A store that exists is not affected, and neither is a container that binds a directory of that file system.

Three other ways were dropped. An explicit step that creates the store would break every first run that the manual shows. Refusing a store whose parent is missing would break `--store $SCRATCH/runs/42`.
A note in the home directory would reach new nodes, but homes are shared among machines whose mounts differ, such as a login node and a job with a private `/tmp`, so it would refuse right first runs.

**Tests.** The script, and `TestOnlyAMissingFileSystemAboveAPathCountsAsUnmounted`.

**What remains.** With no entry in `/etc/fstab` and no note, a writable mount point is the same as an empty directory, in which the first run must make a store. Mount points usually belong to root, so an ordinary user is refused anyway.

**Cost.** No new store can be made under a mount point that `/etc/fstab` lists and that is no longer used.
