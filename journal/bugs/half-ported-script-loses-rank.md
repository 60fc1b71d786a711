# A script that places its set-up but not its model loses a rank

Script: `half-ported-script-loses-rank.sh`. A model that tested [`kedge launch`](../kedge-launch.md) showed what this gap in its refusal costs.

**How it shows.** A watched script with a spare runs `kedge launch -- srun mkdir`, and then a plain `srun ./model`, whose files are on the nodes' disks. The third rank runs on the spare, which has no watcher.
On fresh disks it finds no file and begins again. The job ends with 0, and that rank's sum is 15 in place of 21. By the code, a loop that places `kedge files` but not its model does the same.

It takes a script that was changed in part, against the manual, and a model that begins again without a word if a rank has no file. 0.4.0 placed every srun.

**Why it was hard.** Such a model never calls Kedge, so nothing says which command it is.

| Idea | Why it was not built |
|---|---|
| Accept only sets that appear while a `kedge launch` runs | A right script may rename its set after the model has ended. |
| Refuse a step that Slurm lists on a spare | It cannot tell a model from a `cp`. |
| Refuse a set while Slurm lists a step that `kedge launch` did not start | A right script may run a monitor or a copy beside its model, and a short model has ended before its set is seen. |
| Compare the number of a set's files with the number of ranks | The watched nodes have just the files that are expected. The extra rank's file is where nobody looks. |
| Have a watcher on each spare report new files that match | This was built later. It needs watchers that are no ranks, and that may die without ending the job. |

**Closed** by lookouts. A watched script gets a watcher on each node that has no ranks, each by a command of its own. Before every commit, and at the end, it is asked for its newest watched file.

- It answers with that file's age, which `kedge run` compares with the launch's. A list taken at the start would have made each launch wait for every spare, dead ones too. With no state, a lookout that has died is simply started again.
- A file on a node that an earlier launch used may be a thawed rank's. That fails only the launch, so that a fault does not end a right script.
- A save does not wait for a node that the leader calls down, and waits 20 s, once, for one that is up and silent. A launch's first save [needs every answer](spare-dies-with-stray-rank.md).
- `lookout-dies.sh` shows that a job outlives its spare.
