# A disk that was full for a moment left zeros in a saved output

A model found it in 0.5.0, on the real programs.

**How it showed.** The disk fills and empties between two checkpoints. Step 2 is saved and durable with a garbled output. The call of step 3 then fails, blaming the program for not appending. The next run resumes and ends with 0, and diff lists 1,422 wrong lines.

**Cause.** gfortran drops its buffer after a failed write, and seeks past the gap. The length can be exactly right.

**Fix.** The clerk looks for a run of zeros in a formatted unit's new bytes, and voids the checkpoint. A check for equal lengths was tried first, and did not help. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/gfortran-brief-full-disk.sh` failed before the fix.

**Cost.** The new bytes are read once more, outside the pause. The first version [also refused zeros that the program wrote](formatted-zeros-called-full-disk.md).

**Elsewhere.** [An unformatted unit](unformatted-brief-full-disk.md) had the same gap.
