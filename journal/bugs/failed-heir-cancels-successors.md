# An heir that gives the job back ends its chain

Script: `test/privileged/slurm/failed-heir-cancels-successors.sh`, which is expected to fail. A model found it.

**How it shows.** An heir cannot start the model, and gives the job back. If the next successor starts within seconds, it ends the chain and cancels the other successors. The old allocation goes on, but the jobs that had aged in the queue are gone.

**Cause.** The heir posts that it gave up although the job goes on elsewhere, and `chain.endOf` takes that for the job's own last word.

**Fix.** None has been tried yet. This one is proposed. An heir gets the turn, and posts an ending, only once it has resumed.
