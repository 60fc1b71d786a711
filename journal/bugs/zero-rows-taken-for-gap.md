# After one kill, rows of zeros in a binary --output are taken for direct access, and the job gives up

A model that tried to break [the rules for outputs](../where-saved-rows-are.md) found it, on the real programs. No release had it.

**How it showed.** A model saved a header of 8 bytes, and then appended doubles of 0.0. After one kill, each launch was refused.

**Cause.** Zeros alone counted as a gap.

**Fix.** There must also be a hole, a unit of direct access, or a descriptor that is not at the end.

**Test.** `test/privileged/outputs/zero-rows-taken-for-gap.sh` failed before the fix.

**Cost.** A program that seeks past less than one block of saved rows, and is no such unit, looks just like one that writes zeros, and passes.

**Elsewhere.** The last join can see only a hole.
