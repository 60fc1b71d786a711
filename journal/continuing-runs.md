# Which runs may push out saved work

A program with its restart switch off never called `kedge_restore`, saved steps 1 to 3, and so had durable step 90,002
collected. It exited 0. The library refused only after a restore that had failed on that very rank.

The same loss has other doors: a run that only probes, one whose restore failed on another rank, and one that restores
and then starts its counter again. All are visible in one place. The leader already has the verdict on a restore, which is
good only when every rank has its bytes. So it judges a run's first commit: the job had not saved when the run began,
or the run has a good verdict and the step is not below the restored one. Later commits are not judged, since a step
that wraps within a run still continues the work. A new epoch gets the answer from the nodes, with the run's lineage.

## Where to refuse

- **In the library.** It cannot know what other ranks did, and old libraries would not do it.
- **In the agent, at the call.** The error would come one call sooner. But the agent's view of whether the job has saved
  lags the leader's, so the leader needs the rule anyway, and there would be two.
- **In the leader (chosen).** A call never waits for the leader, so the first returns `KEDGE_OK` and its `kedge_wait` fails.
  The agent then withdraws its offers and fails every later call, so that a program that never waits hears of it too.

## How to say "I mean it"

- **`kedge reset`** existed, but deletes pins, and `import --force` and `files save` need a word that deletes nothing.
- **`KEDGE_REPLACE=1`** would stay in a job script, and apply to every relaunch after a failure.
- **`KEDGE_REPLACE=ID` (chosen)** covers work up to that checkpoint, which the error prints. It expires with the run's first save.
  Programs that can judge for themselves pass the flag of the same name. On the wire both are one number, and the least of all ranks' counts.

The cost: a program that restores and then numbers its steps from 1 in every launch used to work, and now needs the flag.
