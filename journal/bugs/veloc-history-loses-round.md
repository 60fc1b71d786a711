# The last version that a VeloC program's names shared was deleted

Scripts: veloc-history-loses-round, veloc-slow-name-first and veloc-slow-name-first-with-history.
A model that reviewed the VeloC fixes found them, by crashing programs with random names and periods.

**How it showed.** A program wrote `ocean` and `ice` in rounds, and a history between them. After a crash in the middle of a round, no kept checkpoint had one version of both,
so the job could never restart. The same happened with no history, if the name that is written less often came first in a round.

**Cause.** Kedge kept only the rounds of the newest checkpoint's own name, and only at versions that another name still had. A history's checkpoint is of no round, so the end of the last one was deleted.

**Fix.** Kedge cannot tell which names a program reads. So it keeps the last version that each pair of names shared, and the last that all did.
Such a checkpoint is drained before the one that needs it. It may then be the newest in the store, so what it needs itself is kept and drained first too.

**Tests.** The scripts, `TestAWholeRoundIsKeptBesideAHistory` and `TestTheLastWholeRoundIsKeptThoughNoNameHasItsVersion`, which failed before.

**Cost.** A job with histories keeps and drains a few more checkpoints. Two names that had one version only once, such as 0, keep that checkpoint for good.

**What is left.** These were seen in a simulation of the catalog, and have no script.

- With a store that lags and four names, the newest durable checkpoint lacked its round at up to 1 in 1,000 moments, where it had at 1 in 8. That matters only if the nodes' copies are lost then.
  To follow the needs to any depth would keep checkpoints without bound while the store is down.
- While a name that counts its calls has the same number as another's step, the wrong one of two checkpoints may be kept.
- If a checkpoint's names have over 8 different versions, only the pairs of its own name count, and only their last 8 rounds, since a program that puts the step in a name would otherwise keep everything.
