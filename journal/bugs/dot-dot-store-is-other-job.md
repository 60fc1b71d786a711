# `--store ../store` resumed another job

Script: `test/privileged/store/dot-dot-store-is-other-job.sh`. A model found it in 0.5.0.

**How it showed.** From a directory that was entered through a link, the job took the store beside the link. It resumed from that job's state, and pushed its checkpoints out.

**Cause.** `filepath.Abs`, in `store.Parse` and in `kedge run`.

**Fix.** [One way to resolve a path](../paths.md).

**Test.** The script, which fails on 0.5.0.

**Cost.** One `readlink` for each `..`.

**Elsewhere.** Every call of that function was replaced.
