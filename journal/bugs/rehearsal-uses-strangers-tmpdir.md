# A rehearsal used a TMPDIR that another user had made

Script: `test/privileged/access/rehearsal-uses-strangers-tmpdir.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** In Slurm, another user who sees `kedge-rehearsal-N-unbroken` makes `kedge-rehearsal-N-resumed`. The job then has that user's directory as its `TMPDIR`, and by the code so has its `kedge run`.

**Cause.** internal/launch/rehearse/slurm.go:32, 61 and confine.go:55 use `MkdirAll` on a name that can be foreseen.

**Fix.** Whoever makes or enters that directory, on any node, first checks its owner. A stranger can still stop one rehearsal that way, and the next has another name.

**Test.** The script, which failed before the fix.

**Cost.** None.
