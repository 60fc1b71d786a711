# A job whose launches each have a new directory is refused its own finished output

Script: `test/privileged/outputs/new-directory-bars-finished-output.sh`.

**Found by** a model that tested the system.

**Class.** CRASH. The trigger is an ordinary fault, with an unusual script.

**Promise.** outputs.md: if a finished output stays, and the rank names it again, it goes on from its end.

**How it shows.** A script gives each launch a working directory of its own. At each step, the model names `../rows`, adds a row, and drops it. After one crash, the job's only rank is told that "another rank had finished the output". Every launch fails so, and `kedge run` gives up.

**Cause.** The list of finished outputs goes by the name as it was spelt, which is `work.1/../rows`. `kdg_finished_mark` in client/c/outputs/finished.c does not find `work.2/../rows`, and `kdg_resume_berth` in fill.c then takes the rank's own stamp for another's.

**Release 0.5.0** is wrong too, in another way: it empties the output, and ends with 0.

**Fix.** A rank with no mark under that spelling [takes the one that the restore has left on the file](returning-rank-refused-own-output.md). The restore also takes the former directory out of such a name, since the script may have deleted it.

**Test.** The script, which failed before that. `test/privileged/outputs/deleted-directory-empties-finished-output.sh` deletes the directory.
