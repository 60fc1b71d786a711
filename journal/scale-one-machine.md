# 1,000 agents on one machine

**Problem.** `kedge bench scale --nodes 1000` had never finished. On a loaded machine, at an interval of 3 s, it fell
into repeated elections. It was run again at 3cdd697 on an idle 32-core machine, at 5 s.

**Elections.** None beyond the one that starts each allocation. The machine, the interval and the code had all changed,
so this does not say which of them cured it.

**Time to saved grows with the node count:** 0.60 s at 128 nodes, 1.20 s at 256 and 4.93 s at 1,000, or 4.7 to 4.9 ms a
node whether shards are 1 MiB or half that. At 1,000 it fills the interval. The first guess was the one disk's syncs.
`kedge bench save --nodes 128 --size 1MiB` on a busy machine gave 270 ms with disks and 209 ms without, which does not
bear that out. It has not been profiled. A later run had a median of 4.21 s and a longest of 4.22 s, which is too steady for a
load. Each rank keeps its own pace from its own start, so this is probably the time to start 1,000 of them.

**The bound on durable lag** of two drains and an interval was missed at 1,000 nodes, 77 s against 74 s. It leaves out
time to saved, which was 5 s there. With the [wait for a fresher checkpoint](drain-slots.md#which-checkpoint-comes-next) it was 74 s against 76 s,
and the store ran at 97% instead of 99%. That was luck in the timing, and the wait was removed. A run without it gave 75 s against 74 s.

**The storm is real.** With no admission a cold restore got 73% of the store's rate at 128 nodes and 53% at 256. At
1,000 it failed: the store sent a node nothing for 10 s. The benchmark waited for a restore that never came, and so
did not check that run's history. When it went on instead, that failed restore was the checker's one violation. At a quarter of the store's
rate a stream gets a turn every 17 s, and local clusters wait only 10 s, so that stage now waits a minute.

**A wasted run.** On a virtual machine whose host was short of processors, the same steps with no checkpoints took
20 s and then 35 s, and `kedge bench job` gave 66% and -82% of runtime lost. It times those steps once for each repeat,
so its figure is only as steady as the machine.
