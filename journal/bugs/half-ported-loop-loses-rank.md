# A loop that places `kedge files` but not its model loses a rank

Script: `half-ported-loop-loses-rank.sh`. A model wrote it after [the same bug of `--watch`](half-ported-script-loses-rank.md) was closed. **It is open.**

**How it shows.** The model's plain `srun` has a third rank on the spare, and `kedge files save` has two. On fresh disks the third begins again, and the job ends with 0.

| Idea | Why it was not built |
|---|---|
| Lookouts on the spares | `kedge run` does not know the directory. `kedge files` would have to tell it, and wait for the answer before it saves. That is exact, and is the way on. |
| Find the directory among the arguments of `kedge launch` | It misses a `kedge files` that a script calls. |
| Have a plain `srun` leave a note, through `SLURM_PROLOG` | That replaces the site's own prolog, passes to submitted jobs, and cannot tell a model from a `cp`. |
| Refuse a save if no placed step has run since the restore | The manual's own loop has another such step. |

**The way round it.** Put `kedge launch --` before the model's srun.
