# Without `exec`, a requeue often loses its pause

A model found it while it tested [the new endings](../one-ending.md).

**How it showed.** In 3 of 9 requeues during an outage, a job whose script had no `exec` started again at once. The pause is also the count of such allocations, so that began anew.

**Cause.** The requeue has Slurm end the script's shell, and all of its processes with it. A second `scontrol` had yet to set the pause.

**Fix.** One `scontrol` now sends both requests. Slurm takes no time of start for a job that still runs, so they cannot be one request, and the race is only shorter: the finder's script still lost the pause at its 14th requeue. With `exec` there is none.

**Test.** `TestAPauseIsSetByTheProcessThatRequeues`. The finder's script is a race, so it is not in the tree.

**Cost.** None.
