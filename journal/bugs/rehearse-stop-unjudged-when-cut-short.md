# With --checkpoints, a rehearsal does not judge the stop of the usual loop

Script: `test/e2e/rehearse/rehearse-stop-unjudged-when-cut-short.sh`. The bug is open. A model found it while it fixed [the same for whole runs](rehearse-stop-unjudged-in-usual-loop.md).

**How it shows.** A model that asks for advice at every step takes a wrong checkpoint at a stop. With `--checkpoints` and no named file that shows it, the rehearsal says that it has nothing to compare after the stop, and then `EXACT`.

**Cause.** Its steps come in a row, as do those of a right job that counts its checkpoints and adds one at a stop. Both differ from the unbroken run from the stop on. Only the last step tells them apart, and a run that is cut short does not reach it.

**Attempt.** The first form of the fix judged such runs too. By its logic it refused the right job that counts, so it was narrowed. The library could tell the rehearsal whether each checkpoint followed its advice, which has not been tried.
