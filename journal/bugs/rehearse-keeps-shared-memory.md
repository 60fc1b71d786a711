# A rehearsal's killed node kept its shared memory

Script: `test/privileged/rehearse/rehearse-keeps-shared-memory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** State that is forgotten in `/dev/shm` is EXACT.

**Cause.** rehearse/take.go:136 wipes only TMPDIR.

**Fix.** Each leg gets a `/dev/shm` of its own, where the guard has a mount namespace and the job is not in Slurm. See [what a rehearsal tries](../what-a-rehearsal-tries.md) for what remains.

**Test.** The script, which failed before the fix.

**Cost.** None.
