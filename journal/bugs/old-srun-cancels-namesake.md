# A killed srun cancelled the next allocation's agents

Script: `test/privileged/launch/old-srun-cancels-namesake.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a frozen first node returns).

**How it showed.** The old `kedge run` wakes and withdraws, and the new allocation's agents' step is cancelled. The diskless job goes from the saved step 3 back to 1.

**Cause,** by the finder's reading. internal/launch/replaced.go:56 and leftovers.End kill one process after the other. The cancel comes at that moment, and a pause of 50 ms after each kill makes it certain. So it is probably srun's own child, which cancels the step of that number when its parent dies first.

**Fix.** `leftovers.End` stops every process before it kills any, and then kills children before their parents. Either half alone is not enough, by reasoning: a parent that runs acts on its child's death, and the kernel wakes a stopped group when its parent's death orphans it.

**Cost.** One more signal for each process.

**Elsewhere.** The sweeper, the tether and the watcher's fence kill through the same function.
