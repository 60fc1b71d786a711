# A job on new nodes started over on a file system that `/etc/fstab` does not list

Script: `unmounted-store-not-in-fstab`. It is what [the second fix](unmounted-store-new-nodes.md) had left, and the README admitted it. A model that fixed the store repeated it.

**How it showed.** The next allocation was on nodes that had never served the job, and where nothing had mounted the store's file system. They made a new store
in the bare mount point, and the restore answered "no checkpoint yet".

**Cause.** All evidence of a missing mount was local to a node.

**Fix.** The agents put the note that they keep on their disks into the user's home directory as well. That had been dropped before, because a home is also seen from machines
with other mounts. Two conditions answer that. Only a store on a shared file system is noted, so a private `/tmp` is not. A note speaks only against a new store that would not be on a shared file system,
so a container that binds a part of it is not refused.

**Test.** The script.

**Cost.** One small file in the home directory for each such store, and one more read of the credentials when an agent starts. A job's first start waits for a home that hangs, unless its store is shared.

**What remains.** A node that has not served the store, has no entry in `/etc/fstab`, and does not see the home has no evidence at all. To it the mount point is an empty directory,
in which a first run must make a store.
