# The halt of keepers ends the next run

Script: `test/e2e/launch/old-halt-ends-next-job.sh`, which is expected to fail. A model found it.

**How it shows.** A job is halted while keepers have it, and is started again while they drain. At its own time limit, the new run says that it was halted. By the code, in Slurm it is then not requeued, its chain is closed, and nobody is told.

**Cause.** The poller keeps the halt that it saw while it waited for the keepers, and the supervisor takes any halt for this run's.

**Fix.** None has been tried yet. This one is proposed. Make a new poller after each wait in the lobby, and go only by the count of halts in the store's log.
