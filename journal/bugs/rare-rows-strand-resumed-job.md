# A resumed job with rare rows was refused at every launch

A model found it in 0.5.0, on the real programs.

**How it showed.** A model that opens `--output` for each row has fewer rows than required checkpoints. After one kill, every launch is refused, and the job gives up.

**Cause.** A rank had to show again that it writes its file of `--output`, even before it had a row.

**Fix.** A file that has saved rows, and has not changed since the restore, is accepted. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/rare-rows-strand-resumed-job.sh` failed before the fix.

**Cost.** None is known.

**Elsewhere.** A C stream with no row yet is trusted on like evidence.
