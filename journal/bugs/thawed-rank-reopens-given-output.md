# A thawed rank's rows enter the next launch's file of --output

A model found it in 0.5.0, on the real programs.

**How it showed.** Ranks open `--output` for each row, as allowed. A thawed rank's rows enter the new launch's file: 5 8 9 10 6 7 8. Status 0.

**Cause.** A model that opens the file for each row does so by its public name, and that is the live file of whichever launch is current.

**Still open.** These ways were weighed, and none was built.

| Way | Why not |
|---|---|
| Listen for other writers on every rank | It would pass the script, whose nodes share a kernel. fanotify hears nothing from another machine, which is the real case. |
| Compare the file's growth with what the rank wrote | The kernel counts only all of a process's writes together. |
| A directory for each launch | The model names the file, so Kedge would have to change its working directory, or its mounts. |
| Stop the old rank | That was [the fence](../fence.md), which had over twenty bugs. |
| Refuse this way of writing | It closes the case, but the manual allows such models, and the script demands that they work. |

Such a model is safe with `kedge_output_path`.

**Test.** `test/privileged/outputs/thawed-rank-reopens-given-output.sh` is expected to fail.
