# A table that was read and then rewritten gets its header again

Script: `test/e2e/outputs/read-table-repeats-header.sh`. It is what remains of [another bug](bare-file-repeats-header.md), and that account has the attempt that was not kept.

**Cause.** A program that rewrites a file which has been read may have copied saved rows. So it is launched without the file, and then writes its header for a missing one.

**Fix.** The launch that had the saved rows and the one without them compute the same steps, so Kedge compares them. `NAME.kedge-bare` keeps what the first wrote. The second is refused if it begins as the output does, and the first wrote the bytes that follow, but not after that same beginning. The program has then shown that it writes something else for a missing file. Otherwise the file is emptied, and nothing is compared again.

It had been thought that this program looks like one that writes a title at each launch. That holds only for the launch without the file. The other has the title in one case, and not in the other.

To drop the header from then on would have let the job go on. But a wrong guess at its length would lose rows, and a refusal loses none.

**Test.** The script, which failed before the fix. `rewritten-table-has-one-header.sh` has a program that copies its rows, and is not refused.

**Cost.** Such a program must be changed, and the refusal says how. The launch's file is copied once. If the first 64 bytes after the header differ between launches, as with a clock, the header is [still not noticed](timed-table-repeats-header.md).
