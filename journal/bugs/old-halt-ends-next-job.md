# The halt of keepers ends the next run

Script: `test/e2e/launch/old-halt-ends-next-job.sh`. A model found it.

**How it showed.** A job is halted while keepers have it, and is started again while they drain. At its own time limit, the new run says that it was halted. By the code, in Slurm it is then not requeued, its chain is closed, and nobody is told.

**Cause.** The poller keeps the halt that it saw while it waited for the keepers, and the supervisor takes any halt for this run's.

**Fix.** A run gets a new poller as it leaves the lobby, so it keeps nothing that it heard from another allocation. One type, `facts.Halt`, says whether there has been a halt since a first status. The count of halts alone would not do, since a halt is taken while the store is down.
