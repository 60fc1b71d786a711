# A rehearsal passes a job that resumes wrongly from a stop

Script: `test/e2e/rehearse/rehearse-never-stops.sh`. A model found it, as a tester.

**How it shows.** A model forgets a running sum that is empty at each regular checkpoint. The verdict is `EXACT`, and the first time limit gives a wrong mean.

**Cause.** Every resume was from a regular checkpoint.

**Fix.** One more run gets a real warning of its time limit, while its ranks wait in their second `kedge_advise` after the first checkpoint. The first such call may be in that checkpoint's own step. Files that only this run has are no difference. Where steps count checkpoints, the extra one shifts them all, so only named files are compared.

**Cost.** A job that asks for advice runs once more. One that saves the number of its checkpoints must leave that out with `--ignore`. A job that does not stop is told so, and is not judged for it.
