# With no user namespace, a rehearsal could change a real file's mode and time

Script: rehearse-without-namespace. It is what [the guard's last fix](rehearse-changes-modes.md) left, as the model that made that fix saw.

**How it showed.** Where `unshare` is refused, a job's `chmod` and `touch` on a link to a real input took effect. The rehearsal warned of that, and contents were safe.

**Cause.** Landlock has no right that covers modes or times.

**Fix.** At such a site, a seccomp filter holds each call that sets a mode, an owner, a time or an attribute. The job's parent looks the file up as the caller would,
and lets the call go on only inside the writable directories. Otherwise the call fails as on a read-only mount.

| Not taken | Why |
|---|---|
| A filter with no supervisor | It cannot see paths, so the job could not change its own files either. |
| A supervisor beside the job, which would keep its process ID | Yama, as on Ubuntu, lets only an ancestor read a process's memory. |
| The supervisor at every site | The mounts need no list of calls, and no process in between. |
| Refuse to rehearse | That would stop rehearsals that worked with 0.3.0. |

**Tests.** The script, as root and as another user. `TestASupervisedJobChangesOnlyItsOwnFiles` has the ways to name a file, and Slurm's `TestRehearsalWithNoNamespace` has an MPI job under it.
The kernel that ran them has no Yama.

**Cost.** At those sites each Slurm task has one more process, which passes signals on, so a task may get one twice.
Later fixes cover [32-bit programs](rehearse-32-bit-changes-modes.md), and [sites that refuse the supervisor too](rehearse-without-tracing.md).
