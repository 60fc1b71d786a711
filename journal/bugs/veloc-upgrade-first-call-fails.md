# An upgrade deleted a VeloC job's last round if the first call was not saved

Script: veloc-upgrade-first-call-fails. A model that tested [the pin of 0.3.0's last round](veloc-upgrade-history-last.md) found it.

**How it showed.** 0.3.0 left `ocean` 20 and `ice` 20 only in `history` 24 and 28. The upgraded job's first call, `history` 29, was reported not valid. It saved `ocean` 30 and more history, and crashed.
No checkpoint with `ocean` 20 was left, so the names shared no version and the job could not restart.

**Cause.** The library judged only the run's first call. It counted on that call's label to show the round, but a call that is not saved leaves none.

**Fix.** The library notes the round's names once, after the restart. It judges every call by them until one is saved, at the point where the fate of the call before is known. That needs no further probe or wait.

**Tests.** The script, which failed before. veloc-upgrade-round-long-gone shows that an ordinary upgrade pins nothing.

**Cost.** Such a job keeps one more checkpoint until `kedge unpin`.
