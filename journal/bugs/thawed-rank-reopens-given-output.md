# A thawed rank's rows entered the next launch's file of --output

A model found it in 0.5.0, on the real programs.

**How it showed.** Ranks open `--output` for each row, as allowed. A thawed rank's rows enter the new launch's file: 5 8 9 10 6 7 8. Status 0.

**Cause.** A model that opens the file for each row does so by its public name, and that was the live file of whichever launch was current.

**Fix.** While `kedge run` fears stray ranks, the restore of such a model hides the launch's file, and makes the name a link to `/proc/self/task/PID/fd/N`. That leads to the file only from the rank itself. `kedge_close` or `kedge run` puts the file back. The mark says whether the model writes in this way, so no other is affected. A launch with no checkpoint does the same for a file that the model has begun and closed.

| Another way | Why not |
|---|---|
| Listen for other writers on every rank | It would pass the script, whose nodes share a kernel. fanotify hears nothing from another machine, which is the real case. |
| Compare the file's growth with what the rank wrote | The kernel counts only all of a process's writes together. |
| A directory for each launch | The model names the file, so Kedge would have to change its working directory, or its mounts. |
| Stop the old rank | That was [the fence](../fence.md), which had over twenty bugs. |
| Refuse this way of writing | The manual allows it. |

**Test.** `test/privileged/outputs/thawed-rank-reopens-given-output.sh` failed before the fix. `shielded-output-survives-kills.sh` kills launches that have the link. `test/privileged/outputs/thawed-rank-writes-to-cold-launch.sh` failed until launches with no checkpoint were covered.

**Cost.** In such a launch, nothing but the rank can open the file by its name until Kedge is closed. `.NAME.kedge-aside` has the saved rows.

**Elsewhere.** A stray rank can still add rows before such a launch finds that it has no checkpoint, to a file that it begins only later, after a checkpoint of 0.5.0, and once the program has closed Kedge. So it can if its node remembers the name from between the new launch's start and its restore. None of these costs a saved row.
