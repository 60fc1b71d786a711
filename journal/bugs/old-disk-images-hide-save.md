# old-disk-images-hide-save

Script: `test/privileged/copies/old-disk-images-hide-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Nodes join and save while the store log cannot be written. The logged nodes return with older disk images, and the restore at once takes the older step, though the holders come within `--restore-wait`.

**Cause,** by the finder's reading. control/coordinator/fleet/roster.go:40 trusts a disk by its ID, which an image keeps.

**Tried.** Always doubting the roster. It costs `--restore-wait` at each restart, and an existing test failed. To tell of the new members in the lease was weighed, but a store that takes no log entry seldom takes a lease.

**Fix.** Nothing on a disk can show that it is an image, but the kernel can show that it may be one. To put a disk back takes a reboot, a new mount, or a new directory. The roster now lists a hash of the boot, the mount and the directory's inode and birth beside each disk's ID. Disks whose hashes have changed vouch only once `--nodes` agents have come.

**Cost.** After most nodes have rebooted, agents with no `--nodes` wait out `--restore-wait`. A restart of the agents alone costs nothing.

**Not covered,** by reading: an image that is put back under a mounted directory, as `zfs rollback` or `rsync` does, and more live agents than `--nodes` says. Before Linux 6.8, a new mount can get the ID of the old one.
