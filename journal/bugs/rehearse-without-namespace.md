# With no user namespace, a rehearsal can change a real file's mode and time

Script: `test/bugs/review/rehearse-without-namespace.sh`. It is what [the guard's last fix](rehearse-changes-modes.md) left, and it is open.

**How it showed.** Where `unshare` is refused, a job's `chmod` and `touch` on a link to a real input take effect. The rehearsal warns of that, and contents are safe.

**Cause.** Landlock has no right that covers modes or times.

**Why it is open.** No fix was built. A seccomp filter cannot see paths, so it would also stop the job from changing its own files. One that asks a supervisor needs a process above each rank. To refuse would stop rehearsals that worked with 0.3.0.
