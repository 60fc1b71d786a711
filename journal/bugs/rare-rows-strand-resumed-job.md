# rare-rows-strand-resumed-job

Script: `test/privileged/outputs/rare-rows-strand-resumed-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A model that opens `--output` for each row has fewer rows than required checkpoints. After one kill, every launch is refused, and the job gives up.

**Cause,** by the finder's reading. flush.c:163. Calls that are not required are all skipped until a row comes.

**Fix.** None has been tried yet, and the script is expected to fail.
