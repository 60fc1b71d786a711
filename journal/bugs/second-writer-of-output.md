# A child's rows for --output were lost

A model found it in 0.5.0, on the real programs.

**How it showed.** A `popen` child's rows from before the checkpoint are lost. Status 0.

**Cause.** A second writer was heard only once it had written.

**Fix.** Each checkpoint looks whether a descendant of the rank has itself opened the file for writing, and refuses the job if so. See [rule 4](../where-saved-rows-are.md).

After [false refusals](helper-shell-called-writer.md), only standard output counted. Now so does a descriptor that closes on exec, in a child that has run a program, since it cannot have been inherited. Python opens its files so.

**Test.** `test/privileged/outputs/second-writer-of-output.sh` failed before the first fix, and `test/privileged/outputs/child-program-holds-rows.sh` before the second.

**Cost.** A rank that has children reads `/proc` at each checkpoint, outside the pause.

**Elsewhere.** A child that opens the file only when it writes, or with a plain `fopen`, is still heard only then, and only for rank 0's file.
