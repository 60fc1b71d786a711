# A moved job deleted another job's output

A model found it in 0.5.0, on the real programs.

**How it showed.** Job A's directory was renamed, and job B runs in a new one of the old name. Resuming A deletes B's open file. B saves on without its rows. Both exit with 0.

**Cause.** The moved job's roll still had the old path. A checkpoint measured whatever file had the name of `--output`, while the rank wrote to one that had lost it.

**Fix.** `kedge run` passes over a path on its roll whose output bears another store's stamp. The feed is tied to the file's inode, and to a note that `kedge run` deletes when it takes the file. A checkpoint fails once either has changed, and the next launch resumes from the last whole one. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/moved-job-takes-neighbours-output.sh` failed before the fix.

**Cost.** If the other job has yet to stamp its output, or its store is a copy of this one, it is launched once more.

**Elsewhere.** A file from `kedge_output_path` has a private name, and its mark is checked at each call.
