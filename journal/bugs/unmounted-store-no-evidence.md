# A job starts over on a node that has no evidence of the store's file system

Script: `unmounted-store-no-evidence`. It is what [the third fix](unmounted-store-not-in-fstab.md) has left. A model that read the changes to the promises found that they admit it, and that no test showed it.

**How it shows.** The store's file system is not mounted, and the user can write in the mount point. The node has not served the store, `/etc/fstab` does not list the file system,
and the node has no note in the home directory. Its agent makes a new store, and the restore answers "no checkpoint yet", against promise 4. The real store is not touched.

**Why it is open.** Take the script's second allocation, and a job's first run with `--store` in the same empty directory. The node has the same command, disk, home, mounts and `/etc/fstab` in both.
It must refuse the one and make a store for the other, and nothing that it can read tells them apart. Only a separate command that makes the store could, and that would refuse every first run that the manual shows.

**Closed.** [Only `kedge init` makes a store](../making-a-store.md), so no evidence is needed.
