# After a rollback, the stop for a deadline came too late

Script: `rollback-shortens-deadline-lead`. A model that tested the operator's tools found it.

**How it showed.** Drains took 17 s. After `kedge rollback` to a durable checkpoint, `kedge run` said "the deadline is in 16s, and a drain takes 217ms", and overran
its deadline. Without the rollback it stopped 42 s before. In Slurm the last checkpoint would be cut off by the time limit, and the job not requeued.
It needs the stop to fall due before the next checkpoint has a tenth of its drain done, so it matters most to jobs that save seldom.

**Promise.** "Kedge stops the job early enough for the last drain" (run.md).

**Cause.** A rollback to a durable checkpoint only writes a manifest, but counts as a drain (`lastDrain` in `coordinator/jobs.go`, and `TookMs` of its `durable` event).
`stopper.measure` replaces its figure with that one. By the code, `--fall-back`, a rollback by SCR or VeloC, and a drain that an earlier allocation had nearly finished do the same. Those were not run.

**Fix.** A `durable` event has a time only if the leader saw every bundle written in that drain. The status and the metric give the last event that has one.
So a rollback, a drain that is taken up again, and one that began under another leader leave the figure as it was, [unless they took longer](new-leader-forgets-slow-drain.md).

**Tests.** The script, and `TestARollbackIsNoMeasureOfADrain`.

**Cost.** `kedge events` gives no time for those drains. If there is no earlier figure, `kedge run` goes by its projection of the drain under way, or by a tenth of the time.
That projection can still be too short for a drain that is taken up again in a new epoch, until the first whole one ends.

**0.3.0** did the same.

**The script is gone.** It depended on the machine's speed, and failed at a load of 185. `TestARollbackIsNoMeasureOfADrain` fails if a drain with a head start counts as a whole one, and the supervisor's tests show that the stop follows that figure.
