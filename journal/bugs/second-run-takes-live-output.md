# A second kedge run deleted the running job's file

A model found it in 0.5.0, on the real programs.

**How it showed.** A second `kedge run` on standing agents, whose program fails at once, deletes the running job's file. That saves on, exits with 0, and lacks steps 13 to 30.

**Cause.** A checkpoint measured whatever file had the name of `--output`, while the rank wrote to one that had lost it.

**Fix.** The feed is tied to the file's inode, and to a note that `kedge run` deletes when it takes the file. A checkpoint fails once either has changed, and the next launch resumes from the last whole one. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/second-run-takes-live-output.sh` failed before the fix.

**Cost.** The running job is launched once more.

**Elsewhere.** A file from `kedge_output_path` has a private name, and its mark is checked at each call.
