# old-disk-images-hide-save

Script: `test/privileged/copies/old-disk-images-hide-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Nodes join and save while the store log cannot be written. The logged nodes return with older disk images, and the restore at once takes the older step, though the holders come within `--restore-wait`.

**Cause,** by the finder's reading. control/coordinator/fleet/roster.go:40 trusts a disk by its ID, which an image keeps.

**Fix.** Always doubting the roster was tried, and taken out again. It costs `--restore-wait` at each restart, and an existing test failed. The script is expected to fail.
