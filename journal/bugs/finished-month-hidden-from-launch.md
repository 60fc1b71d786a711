# A finished month was hidden from the next launch

A model found it in 0.5.0, on the real programs.

**How it showed.** After one kill, a withdrawn month is hidden from the launch until that saves. The script's `cat month-?` lacks it. Status 0.

**Cause.** It stays on the roll until the rank has heard that a checkpoint without it is saved. `kedge run` gave it back only after the next save.

**Fix.** The restore puts back each output that its checkpoint has finished, and takes it off the roll. See [rule 6](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/finished-month-hidden-from-launch.sh` failed before the fix.

**Cost.** About 64 bytes and a path in each checkpoint for each finished output, and a few look-ups at each restore.

**Elsewhere.** It is still hidden from what a script does before the restore.
