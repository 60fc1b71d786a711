# A rehearsal took Kedge's own cut for a wrong result

Script: `test/privileged/rehearse/rehearse-blames-own-cut.sh`.

A model found it. The class is WRONG, and the trigger is plain use. It is a regression from c73aa478: 0.5.0 says EXACT for all three jobs.

A rehearsal of a sound job must exit with 0. Here it exits with 20 and says `output "month6.cut-1" is extra. Unbroken runs agree, so the job depends on something that its checkpoints lack`. That happens if a job names, closes and unprotects each month's output between two checkpoints, if it names an output through a link to a directory, or if it enters a directory before it names one.

`leftOut` in internal/launch/rehearse/compare.go now excuses a cut only if its file is in `take.protected`. That list has only the outputs of the checkpoints that were compared, and has them by the name that the program gave (`outputPath` in digest.go), not by their real path. `NAME.kedge-cuts` already lists the cuts that are Kedge's.

**Fix.** A cut is also known by the list of cuts beside it.

**Test.** The script, which failed before the fix.

**Cost.** None.
