# A loop that places `kedge files` but not its model loses a rank

Script: `half-ported-loop-loses-rank.sh`. A model wrote it after [the same bug of `--watch`](half-ported-script-loses-rank.md) was closed.

**How it shows.** The model's plain `srun` has a third rank on the spare, and `kedge files save` has two. On fresh disks the third begins again, and the job ends with 0.

| Idea | Why it was not built |
|---|---|
| Use `kedge run`'s lookouts | It does not know the directory, and a save has no way to ask it. |
| Find the directory among the arguments of `kedge launch` | It misses a `kedge files` that a script calls. |
| Have a plain `srun` leave a note, through `SLURM_PROLOG` | That replaces the site's own prolog, passes to submitted jobs, and cannot tell a model from a `cp`. |
| Refuse a save if no placed step has run since the restore | The manual's own loop has another such step. |

**Fix.** The first rank of a save starts a step on each spare, which looks for a rank's file that has changed since the launch began. If there is one, that rank takes the name that agents refuse.
A spare that shares the directories looks only at that of one more rank.

**Cost.** Each save waits for those steps, and for up to 20 s if a spare is silent while the leader calls it up. A plain `srun` that copies input into such a directory on a spare is refused too.
At first, nodes that were down or that an earlier launch had used [were not asked](spare-dies-with-stray-rank.md). The launch's time is by another node's clock.
