# Checkpoints went on after a copy took an output's name

A model found it in 0.5.0, on the real programs.

**How it showed.** A copy takes the name of a live `--output`, as an editor's save does. All later checkpoints succeed without their rows. Status 0.

**Cause.** A checkpoint measured whatever file had the name of `--output`, while the rank wrote to one that had lost it.

**Fix.** The feed is tied to the file's inode, and to a note that `kedge run` deletes when it takes the file. A checkpoint fails once either has changed, and the next launch resumes from the last whole one. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/replaced-given-output-unnoticed.sh` failed before the fix.

**Cost.** One more look-up at each checkpoint.

**Elsewhere.** A file from `kedge_output_path` has a private name, and its mark is checked at each call.
