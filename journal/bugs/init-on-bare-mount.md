# init-on-bare-mount

Script: `test/privileged/store/init-on-bare-mount.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `kedge init` makes a store in a bare mount point that /etc/fstab lists. The job starts over, and the status is OK even on the nodes of step 9000. The real store is untouched.

**Cause,** by the finder's reading. store/setup/setup.go:25 looks only for traces.

**Fix.** None has been tried yet, and the script is expected to fail.
