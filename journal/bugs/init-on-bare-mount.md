# `kedge init` made a store in a bare mount point

Script: `test/privileged/store/init-on-bare-mount.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `kedge init` makes a store in a bare mount point that /etc/fstab lists. The job starts over, and the status is OK even on the nodes of step 9000. The real store is untouched.

**Cause,** by the finder's reading. store/setup/setup.go:25 looks only for traces.

**Fix.** `kedge init` refuses a place below a mount point of `/etc/fstab` that is not mounted.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** A file system that `/etc/fstab` does not list cannot be told from an empty directory. Agents read no such table, so a job that has a store is never refused for it.
