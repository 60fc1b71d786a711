# Rolling forward to a checkpoint of 0.2.0 kept a trial's output

Script: old-mark-keeps-trial. A model that tested upgrades saw the refusal once, and the model that followed that up found the wrong answer.
A model that tested the operator's tools found the same in an output of the library, as old-mark-takes-trial-output.

**How it showed.** A job of 0.2.0 was rolled back for a trial, and then forward again. If the trial had written less than was cut, the output was refused.
If it had written more, the job went on from the middle of the trial's line, with status 0.

**Cause.** 0.2.0 saved only an output's length. A restore tells a file's versions apart by their sums, so for such a mark it looked only at the file as it was.

**Fix.** 0.2.0 kept no list of cuts, so its marks are older than every line of that list. The marked bytes are therefore those from before the first cut that reached
below the mark. If that cut is gone, or the file was begun anew since, the restore refuses and says how to go on. Outputs of the library take the same path.

**Tests.** The two scripts.

**Cost.** None for later checkpoints. The order does not hold for a job that 0.2.0 runs in a directory where a later release has cut a file of the same name.
