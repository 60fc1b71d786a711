# A checkpoint was saved while gfortran lost rows on a full disk

A model found it in 0.5.0, on the real programs.

**How it showed.** A Fortran model opens its output for each row, and checks every IOSTAT. The disk is full across a checkpoint, which is saved without five rows. Status 0.

**Cause.** gfortran reports no failed write, and only open units were asked for their length.

**Fix.** Each checkpoint writes a block beside each output, and is void if that fails. To do so only for a file with no descriptor failed the script, most likely since gfortran leaks one when its last write fails. A disk that fills and empties between two checkpoints is still not seen through a closed unit. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/closed-unit-hides-full-disk.sh` failed before the fix.

**Cost.** One small write for each output, outside the pause.

**Elsewhere.** C's streams and Python's files report their errors.
