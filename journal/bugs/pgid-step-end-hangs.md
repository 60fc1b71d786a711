# Under proctrack/pgid, every step hung for a minute

Scripts: `test/privileged/slurm/pgid-step-end-hangs.sh`, and `cgroup-step-ends-and-is-signalled.sh` for the usual tracker. A model found it in 0.6.0, on the real programs. Its trigger: plain use.

**How it showed.** A step of one second took 64, and Slurm then drained the node with "Kill task failed". It needed no signal.

**Cause.** The idle process that `kedge sigwatch` leaves on each node was both a child of Slurm's daemon and in the tasks' process group. The daemon stops reaping at the last task, and then waits for that group to empty. The process stayed in it as a zombie.

**Fix.** No process is both. There is a sibling in a group of its own, which `proctrack/cgroup` and `linuxproc` signal, and an orphan in the tasks' group, which `proctrack/pgid` signals. The first version let the sibling leave the group in its own time, so a task that ended at once could have left the same zombie. That was seen by reading. The task now starts its program only once both are in place.

**Tests.** The first script failed on 0.6.0. The second runs Slurm 22.05 with `proctrack/cgroup` on a freezer of cgroup v1, and shows that steps end and that a signal is seen. Cgroup v2 was not tried.

**Cost.** One more idle process on each node. Whichever of the two Slurm does not track leaves within 10 s of the task. Under `proctrack/cgroup`, two steps of one second took 4 s on a busy machine: `proctrack_p_wait` sleeps for a second after it has killed anything that the tasks have left.
