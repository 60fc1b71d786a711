# Binary records pass for a header, and come twice in a file of --output

Script: `test/privileged/outputs/primer-doubles-binary-records.sh`.

**Found by** a model that tested a fix.

**Class.** WRONG. The trigger is plain: a job with a raw binary output is extended or resumed, and its model goes on after the last whole record.

**Promise.** Promise 15: an output has each step once. outputs.md says that a header is a first line of text.

**How it shows.** A model appends one double for each step, having cut off any torn last record. After a resume at step 40, the file has the steps 1 to 40, 1 to 7, and 41 to 50. The job ends with 0. A model that takes its next record's number from the file's size should fare alike.

**Cause.** `kdg_read_primer` in client/c/outputs/primer.c never checks that the line is text. Any binary file in which a byte 0x0a comes before the first zero gets a primer, which is about half of all files of noisy doubles. The model cuts that to whole records. `kdg_judge_primer` then finds neither the primer nor the whole header, takes the file to have been begun anew, and joins all its bytes as rows.

**It is a regression** from 58ad6693. Release 0.5.0 passes.

**Fix.** A file gets no primer if its first MiB has a control character other than a tab, a form feed or a line's end. A changed file that still has the primer's first four bytes is no longer taken for a new one. That launch is refused, and the next is not primed.

**Cost.** A model that empties its file after the restore, and whose rows begin as its header does, loses one launch, once.

**Test.** `primer-doubles-binary-records.sh`, which failed before the fix.
