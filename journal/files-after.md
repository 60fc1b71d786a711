# A save names the checkpoint that it follows

Each `kedge files` is a process of its own, and the note beside the directory outlives the script. So a script that began again at day 0, with no restore, looked like one that went on.
Kedge told them apart by the commands' ancestors. Eight scripts record the launchers, wrappers and drivers that misled that, and `srun` and `ssh` hide the ancestors altogether.

Now each command prints an ID, and outside `kedge run` a save must give the newest with `--after`. A shell variable ends with its script, which is the fact that was missing. That deletes the ancestry and the pin that came one save late.

| Option | Why not |
|---|---|
| Pin the checkpoint before each save that has no `--after`. | An old script would fill the store without failing. |
| Let the job's first save do without it. | An old script would pass a trial of one round, and fail in its second. |
| Require it under `kedge run` too. | That names each launch, so nothing is guessed there, and its scripts keep working. |

The note is still checked, since every store counts its IDs from the same start.

Two things were not foreseen. A failed save printed nothing, which emptied the variable and barred every later round, so it now prints the ID that the script still goes on from.
And a site's task prolog prints on the same output, which loop-recipe-prolog caught at once. So `--after` takes the one line that is a number, and refuses if there are several.

A model later ran the loop under `srun --label`, which a site can also turn on with `SLURM_LABELIO`. Every save was refused, since the line was `0: 0`. `--after` now passes over a launcher's rank, as files-after-labelled-output checks for `srun` and Open MPI.
It does not take any line that ends in a number, since a prolog may print the job's ID.
