# With --checkpoints, a rehearsal does not judge the stop of the usual loop

Script: `test/e2e/rehearse/rehearse-stop-unjudged-when-cut-short.sh`. A model found it while it fixed [the same for whole runs](rehearse-stop-unjudged-in-usual-loop.md).

**How it shows.** A model that asks for advice at every step takes a wrong checkpoint at a stop. With `--checkpoints` and no named file that shows it, the rehearsal says that it has nothing to compare after the stop, and then `EXACT`.

**Cause.** Its steps come in a row, as do those of a right job that counts its checkpoints and adds one at a stop. Both differ from the unbroken run from the stop on. Only the last step tells them apart, and a run that is cut short does not reach it.

**Fix.** The rehearsal asks the job. If checkpoints differ after the stop, and steps come in a row, one more run of two checkpoints has no checkpoint advised at one call. A job's own steps then leave a gap, and a count does not. A stop that repeats the last step shifts nothing either. If nothing could be compared after the stop, the verdict itself says that the stop is not proven.

| Another way | Why not |
|---|---|
| Judge all such runs | It refused the right job that counts. |
| Have the library say whether each checkpoint followed its advice | Both jobs make the same calls in the same order. |
| Advise a checkpoint only at every second call, in all runs | A job of three steps would have too few. |
| Leave the advice out in the stopped run itself | A right job that saves its count of checkpoints would then differ. |

**Test.** The script, which failed before the fix. `rehearse-stop-refuses-counted-steps.sh` now rehearses the job that counts with `--checkpoints` too.

**Cost.** Such a job is started once more. One that takes a checkpoint at every step whatever the advice, and asks just before it, still looks like one that counts. With `--checkpoints` its verdict says that a stop is not proven.
