# A model that rewrites its log's title, and only warns of failed checkpoints, saves nothing after a crash

Script: `test/privileged/outputs/rewritten-title-stops-all-saves.sh`.

**Found by** a model that tested a fix.

**Class.** PROMISE. The trigger is one ordinary kill, in a model that opens its file of `--output` with `"w"` after the restore, and writes a title.

**Promise.** `kedge run` relaunches a crashed job, which goes on saving. outputs.md does allow "the cost of one launch", but the journal reckons that only up to its first save.

**How it shows.** Every checkpoint of the second launch is refused, since the header has been rewritten. The model prints a warning each time, and computes to its end. The job then gives up with 70, and its checkpoint and log are as at the crash. All of that launch's work must be done again.

**Cause.** `give_primers_up` in client/c/outputs/primer.c counts on the program to exit at the refusal. `kdg_judge_primer` refuses each later call too, and `kedge run` did not end the launch in these four calls.

**It is a regression** from 58ad6693. Release 0.5.0 finishes, with every row.

**Fix.** If the file begins with the whole header, and the program still writes at its end through a descriptor that does not append, it counts as begun anew, as in release 0.5.0. That output is not primed again.

**Test.** `rewritten-title-stops-all-saves.sh`, which failed before the fix.

**Cost.** A model that writes its header in that way only because it found a file to trim gets a second header, once.

**Elsewhere.** [A model that closes the file first](reopened-title-stops-all-saves.md) is refused once, and relaunched.
