# A rank's background shell is taken for a second writer, and the job gives up

A model that tried to break a fix found it, on the real programs. No release had it.

**How it showed.** A model printed to its file of `--output`, and had a shell packing another file at a save. That save was refused.

**Cause.** [The look at a rank's children](second-writer-of-output.md) assumed that an inherited descriptor keeps its number. dash moves it during a redirection.

**Fix.** Only a child's standard output counts, and only if the rank's own is not that file.

**Test.** `test/privileged/outputs/helper-shell-called-writer.sh` failed before the fix.

**Cost.** A child that opens the file under another number, and [not to close on exec](second-writer-of-output.md), is heard only once it writes, as in 0.5.0.

**Elsewhere.** [Forked workers](forked-pool-called-writer.md) were refused in the same way.
