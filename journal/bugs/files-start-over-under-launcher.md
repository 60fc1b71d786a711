# A script that began again under a launcher pushed out the saved work

Script: libraries/files-start-over-under-launcher. It shows what the fix of review/files-save-pins-every-round left, which a model that tested an earlier fix had found.

**How it showed.** A script ran each `kedge files` command under `mpirun`, with no `--step`. It was started again without its restore, began at day 0, and day 9000 was deleted.

**Cause.** A launch was known by the command's parent. Under a launcher each command has a new one, so Kedge had given up telling those launches apart.

**Fix.** The note lists all the processes above the command. The script is the nearest one that the restore and the save after it have in common, whatever launchers lie between.
A save that is not below that process begins a launch, and pins the checkpoint before it. One rank on the script's node is enough, since any rank may ask for the pin.
The same holds within a Slurm job, where a user with `salloc` can start the script twice.

If the restore was typed by hand, or its launch ended before saving, the common process is only the user's shell. The second save shows that: it shares a nearer process with the first, in another
process group. That process becomes the script, and the checkpoint before the first save is pinned then.

| Rejected | Why |
|---|---|
| Pin whenever the parent differs. | It pinned every round of the manual's loop. |
| Skip launchers by name. | Any wrapper can be one. |
| Always narrow to the nearest common process. | A script that restores, and calls another for each year, would get a pin for each year. |

**Tests.** The two scripts, and `TestALaunchThatDidNotRestorePinsTheWorkBeforeIt`. All but review/files-save-pins-every-round failed before.

**Cost.** A launch that neither restores nor gives steps pins at each save under a launcher, outside `kedge run` and Slurm, since it looks like a row of launches that each save once.
A part of a script that has a process group of its own, as under `timeout`, counts as a launch if it saves twice.

**What remains.** A rank that `srun` or `ssh` starts has no script above it, so if all are like that, only the Slurm job names the launch.
That is still open, as libraries/files-start-over-remote. Each command then sees the same daemon, environment and note as in a script that goes on, so only a pin at every save would keep the work. Commands that are typed into one shell are one launch.
The late pin finds nothing to keep with `--keep 1`, unless the store's rule has kept that checkpoint.
