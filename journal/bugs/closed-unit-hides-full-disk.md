# closed-unit-hides-full-disk

Script: `test/privileged/outputs/closed-unit-hides-full-disk.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A Fortran model opens its output for each row, and checks every IOSTAT. The disk is full across a checkpoint, which is saved without five rows. Status 0.

**Cause,** by the finder's reading. flush.c:59 checks only open units.

**Fix.** None has been tried yet, and the script is expected to fail.
