# An upgrade deleted a VeloC job's last round if a later call carried it

Script: veloc-upgrade-history-last. A model met it while it fixed [the same case with a lower counter](veloc-upgrade-own-counter-last.md).

**How it showed.** Release 0.3.0 had left `ocean` 20 and `ice` 20 only in checkpoints of `history` 24 and 28. The upgraded job saved `ocean` 30 and more history, and crashed. No checkpoint with `ocean` 20 was left.

**Cause.** The catalog takes a checkpoint of 0.3.0 for a round of its own step, and `ice` had not come as far as 28.

**Fix.** The library can read the versions in the checkpoint that it restarts from. Suppose that 0.3.0 wrote that, and that two names share a version below its step.
If the run's first call moves one of them on, no label will show their round, so the library pins the checkpoint and says so.

| Rejected | Why |
|---|---|
| Have the catalog keep the checkpoint. | Its labels are those of a job whose `ice` is a mesh that is never written again, so each such job would keep one more checkpoint for ever. |

**Tests.** The script, which failed before. veloc-upgrade-round-long-gone shows that an ordinary upgrade pins nothing.

**Cost.** Such a job keeps one more checkpoint until `kedge unpin`, even if it completes the round.
