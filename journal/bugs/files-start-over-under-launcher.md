# A script that began again under a launcher pushed out the saved work

Script: files-start-over-under-launcher. It shows what the fix of files-save-pins-every-round left, which a model that tested an earlier fix had found.

**How it showed.** A script ran each `kedge files` command under `mpirun`, with no `--step`. It was started again without its restore, began at day 0, and day 9000 was deleted.

**Cause.** A launch was known by the command's parent. Under a launcher each command has a new one, so Kedge had given up telling those launches apart.

**Fix.** The note lists all the processes above the command. The script is the nearest one that the restore and the save after it have in common, whatever launchers lie between.
A save that is not below that process begins a launch, and pins the checkpoint before it. One rank on the script's node is enough, since any rank may ask for the pin.
The same holds within a Slurm job, where a user with `salloc` can start the script twice.

If the restore was typed by hand, or its launch ended before saving, the common process is only the user's shell. The second save shows that: it shares a nearer process with the first.
That process becomes the script, and the checkpoint before the first save is pinned then.

A model that tested the first form of this fix wrote three scripts, which failed with it. That form took a nearer process in the script's process group for a part of the script, and so lost day 9000 to a script that another had started
(files-trial-under-script), and below a driver (files-start-over-after-dead-launch). It also took each launcher for the script once a launch had been left, and pinned every round
(files-spin-up-pins-every-round). A new script is now taken to lie as far above its commands as the last did.
That took the user's shell for the script if the new one had no launcher, as another model found (files-single-saves-after-launcher). So a launcher must also have the command's arguments at the end of its own.

| Rejected | Why |
|---|---|
| Pin whenever the parent differs. | It pinned every round of the manual's loop. |
| Skip launchers by name. | Any wrapper can be one. |
| Keep saved work until a history passes its step. | With no `--step`, each save is numbered one above the last, so every history passes it. |
| Ask the files' access times whether the program read them. | Many file systems keep none, and a program that begins again may read its input there. |

**Tests.** The two scripts, and `TestALaunchThatDidNotRestorePinsTheWorkBeforeIt`. All but files-save-pins-every-round failed before.

**Cost.** A job that has never restored and gives no steps pins at each save under a launcher, outside `kedge run` and Slurm, since it looks like a row of launches that each save once.
Outside `kedge run`, a script that another calls counts as a launch if it saves twice, so one that is called for each year gets a pin for each, unless it gives `--step`.
A script gets one pin whenever it goes over from plain saves to launchers. If a helper that has ended made the plain saves, it gets one at each save.

**What remains.** A rank that `srun` or `ssh` starts has no script above it, so if all are like that, only the Slurm job names the launch.
That is still open, as files-start-over-remote. Each command then sees the same daemon, environment and note as in a script that goes on, so only a pin at every save would keep the work. Commands that are typed into one shell are one launch.
The late pin finds nothing to keep with `--keep 1`, unless the store's rule has kept that checkpoint.

**A later fix.** Only a process that had the command's own arguments counted as its launcher. So after another script had saved, each round that was saved through `mpirun sh -c` passed for a new script, and was pinned (files-wrapper-pins-every-round).
A model that tested the fix found that. Counting any process there as a launcher was tried first, and let work be deleted with no pin (files-single-saves-after-launcher).
A process now also counts if it is given one line for a shell, and that line is only the command. The script and a new case of the test failed before.
A line with other commands in it, or a wrapper in a file, still gets a pin each time, since it may be a whole launch that runs the program and saves once.

**Closed.** files-start-over-remote passes, since [a save must give `--after`](../files-after.md). The ancestry is gone.
