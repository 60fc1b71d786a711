# Old scripts ran with other ranks, and were not refused

Scripts: `old-scripts-not-refused.sh` and `spares-miss-unplaced-ranks.sh`. A model that tested [`kedge launch`](../kedge-launch.md) found them. They came with it, and were never released.

| Script, with a plain srun on three nodes | What it did | Fix |
|---|---|---|
| The loop of 0.4.0's manual, with a spare | It saved three ranks in place of two. `kedge files` names its runs by a hash, which hid the name that agents refuse. | The command keeps that name. A lone `kedge files` has no srun, and is let through. |
| `--ranks 6` | It ran three ranks, while the log said six. | It is refused as with spares. |
| Watched files on the nodes, with `--launcher` and a spare | A rank ran on the spare, which has no watcher. That gives [a wrong answer](half-ported-script-loses-rank.md). | In Slurm, such files need `kedge launch` whatever `--launcher` says. |
| A program that uses the library, with a spare, and with `--launcher` or its own name for the run | It used the spare. | The supervisor gives up if the first launch has ranks on a spare. |

The last check may come after a save, and may miss a job of a few seconds. That is enough there, since the library saves every rank wherever it runs.
It leaves later launches alone, because ranks on a node with no slot may then be an earlier launch's.

**Cost.** A script that has `--ranks` and also its own `-n` must now use `kedge launch`. A launcher that `kedge launch` does not know cannot keep watched files on the nodes, unless the job is given `--hosts`.
