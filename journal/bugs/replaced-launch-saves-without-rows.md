# A replaced launch saved a checkpoint without its rows

A model found it in 0.5.0, on the real programs.

**How it showed.** A `kedge run` freezes, and the user starts another. The old rank saves while the new model sets up. The job resumes from that, and its output goes from step 12 to 21. Status 0.

**Cause.** A checkpoint measured whatever file had the name of `--output`, while the rank wrote to one that had lost it.

**Fix.** The feed is tied to the file's inode, and to a note that `kedge run` deletes when it takes the file. A checkpoint fails once either has changed, and the next launch resumes from the last whole one. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/replaced-launch-saves-without-rows.sh` failed before the fix.

**Cost.** One more look-up at each checkpoint.

**Elsewhere.** A file from `kedge_output_path` has a private name, and its mark is checked at each call.
