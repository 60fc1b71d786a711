# Ranks that name a new output together can fail with "Is a directory"

Script: `test/privileged/outputs/new-shared-output-meets-probe.sh`.

**Found by** a model that tested the system.

**Class.** CRASH. The trigger is plain use, with no fault. It is a race.

**Promise.** outputs.md: several ranks may name one output, with barriers around checkpoints and restores. One that the checkpoint lacks is named after the restore.

**How it shows.** Several ranks name next month's output at the same time. One gets "cannot take over the output ...: Is a directory", which ends the launch. With four ranks and 500 new outputs on a local disk, that happened in 3 runs of 4. The script delays two system calls to make it certain.

**Cause.** `kdg_look_surely` in client/c/outputs/berth.c tests a missing name by making a directory there, and removing it. Each rank does so to the output's own name in `kdg_resume_berth`. Meanwhile the keeper's `publish_link` in takeover.c renames its link to that name. The fix for shared-output-takeover-meets-probe covered only the neighbours' names.

**Release 0.5.0** does not have it, so this is a regression.

**Fix.** A rank that renames a link or a file to the output's name removes a probe that is in its way, and tries again. One that opens a probe takes it for no file. The probe has to use the output's own name, since that is the one which a cache may be wrong about.

**Test.** The script, which failed before the fix. Four ranks of an ordinary user then named 499 new outputs together, three times, with no failure.

**Cost.** None, unless the two meet.
