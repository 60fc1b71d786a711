# An heir that gives the job back ends its chain

Script: `test/privileged/slurm/failed-heir-cancels-successors.sh`. A model found it.

**How it showed.** An heir cannot start the model, and gives the job back. If the next successor starts within seconds, it ends the chain and cancels the other successors. The old allocation goes on, but the jobs that had aged in the queue are gone.

**Cause.** The heir posts that it gave up although the job goes on elsewhere, and `chain.endOf` takes that for the job's own last word.

**Fix.** An heir takes the turn only once it has resumed, or its donors have gone, or it stops with the job in its hands. The notice of a job that was given back is marked as no ending, and no successor goes by it. The old allocation cancels only the heir that failed, and not one that has come since.
