# What a script appended to an output went to a deleted file

Script: `piped-output-lost.sh`. A model that tested the second round of fixes to `kedge run` found it. It came with [the renewal of outputs](thawed-rank-appends.md), and was never released.

**How it showed.** A script ran `{ ./model | cat; } >>history`, and the model protected that file. After a killed `kedge run`, the second run ended with status 0, but its steps were in no file.

**Cause.** The restore put a copy in the file's place unless the rank itself had it open. It did not see the script's descriptor.

**Fix.** A mark now records whether the rank itself had the file open for writing, and a restore renews only such a file. Any other is cut back in place, as in 0.3.0.
Looking for the script's descriptor at the restore was rejected: the script may be on another node. Keeping the old file under a name would have saved the lines, but in the wrong file.

**Tests.** The script. `thawed-rank-appends.sh` shows that a file which a rank holds is still renewed.

**Cost.** A mark has a sixth word. A checkpoint call lists the program's descriptors until it has seen each output among them, so at every call for a program that opens its outputs for each write.
Such a program's outputs are no longer renewed, nor is one whose checkpoint is from 0.3.0.

**Not covered.** If ranks that do not write a file protect it too,
their cut can fail the writer's copy, which costs a launch. The manual asks for one writer. A file that both a rank and its script hold open is [a bug of its own](script-shares-output.md).

**Since then.** Such a file is [given to `kedge run --output`](../a-file-for-each-run.md), and the script tests that.

The script passed only because its program waits for each row to arrive. Such a job [is now refused](../outputs-last-gaps.md#rows-that-pass-through-another-process), which the script accepts.
`relayed-rows-refused.sh` demands it, for `mpirun`, `cat` and `tee`.
