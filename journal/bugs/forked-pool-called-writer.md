# Idle forked workers are taken for second writers, and the job gives up

A model that tried to break a fix found it, on the real programs. No release had it.

**How it showed.** A model forked a pool while its file of `--output` was open, and then closed that. Its first save was refused.

**Cause.** [The look at a rank's children](second-writer-of-output.md) took a descriptor for inherited only while the rank still had it.

**Fix.** Only a child's standard output counts, and only if the rank's own is not that file.

**Test.** `test/privileged/outputs/forked-pool-called-writer.sh` failed before the fix.

**Cost.** A child that opens the file under another number is heard only once it writes, as in 0.5.0.

**Elsewhere.** [A shell](helper-shell-called-writer.md) was refused in the same way.
