# A program that left for the stop signal was called finished

Script: `watched-stop-called-finished.sh`. A model that tested the operator's tools found it.

**How it showed.** SIGTERM reached both `kedge run` and a watched model, which exited with 0 at step 3 of 100. So did `kedge run`.

**Cause.** An exit with 0 counted as a stop only if the job had been advised to stop, and a watched job hears no advice. A program that uses
the library, and handles the signal before the advice reaches it, was misjudged in the same way.

**Fix.** Once `kedge run` has had a signal, no exit is a finish. It decides that as late as it can, since the program's exit may be seen before the signal.

**Tests.** The script, and `TestAnExitOf0AfterASignalIsAStop`.

**Cost.** A job that does finish after a signal gives 75, and its next run finds nothing left to do.

**Not covered.** If a signal reaches only the program, and that exits with 0, Kedge cannot tell it from a finish. One that [reaches the agents too](warned-steps-called-finished.md) is seen.
