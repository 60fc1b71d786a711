# A stop in the first round stranded the job

Script: `test/privileged/files/files-stop-in-first-round-strands-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A stop in the first round gives 75, "to be resumed by the same command". That command then fails in every launch. Its advice, `--as-is`, would start from the half round.

**Cause,** by the finder's reading. The note of `kedge files` never says when its launch ended, so another run's files are "unknown" (internal/ops/archive/start.go, `writtenSinceStart`).

**Fix.** A `kedge run` that stops with no checkpoint writes its name and the time to the store, and the next restore takes what changed until then for the job's. That compares the launcher's clock with the file system's. After the first node's death there is no such record, and the restore still asks the user.
