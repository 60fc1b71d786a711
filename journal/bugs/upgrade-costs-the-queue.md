# A new binary cost a wait in the queue

Script: `relaunch-takes-new-binary.sh`. A model that ran 0.6.0 under Slurm found it.

**How it showed.** The only orderly stop was `kedge halt`, which ends the allocation. To kill a rank instead lost the work since the last save, and counted as a crash.

**Fix.** `kedge relaunch` leaves an event with the leader. The supervisor makes it a stop that gives way to any other, as one for a hand-over does, and calls it off once the job has ended.

**Left out.** If the new binary fails, the job could hold its nodes for `--node-wait`, in case the user asks again with the old one. That would add a state in which a job has given up and has not, so it gives up as any other does.
