# A rehearsal changed a real file's mode and time

Script: rehearse-changes-modes. A model that followed up other testers' leads found it.

**How it showed.** A job's script ran `chmod` and `touch` on a link to a real input, and both took effect.

**Cause.** Landlock has no right that covers a file's mode, owner or times.

**Fix.** The job also gets a mount namespace, in which all but its own directories are read-only. `unshare` makes it, with a user namespace for anyone but root,
because a Go program cannot enter one without a process in between, which would have to pass on signals and descriptors.
It was run as root and as an ordinary user, on one machine and in Slurm with srun and mpirun.

**Test.** The script, which fails on 0.3.0. A refused write now says "Read-only file system", so Slurm's `TestRehearsal` looks for the verdict's own sentence, which needs either refusal in the log.

**Cost.** The job sees other users' files as nobody's. It cannot rename or link between `TMPDIR` and its working directory, as on most clusters.

**What remains.** Where a site allows no such namespace, [a supervisor](rehearse-without-namespace.md) guards modes and times. Putting them back afterwards was rejected:
it cannot tell the rehearsal's changes from those of the real job, which may be running.
