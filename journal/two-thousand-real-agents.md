# 2,048 real agents on one machine

**Problem.** A first trial, on 12 busy cores, needed 28 to 42 s and 29,000 requests to start, and never ended a cold restore. [The usher](a-crowd-at-the-store.md) and [the remembered slots](a-cold-read.md) were built since, but the cold read had not been measured at that size.
The aims are a start within 20 s and 5 requests a node, and 90% of the store's rate on every try. A model ran all of the following.

## Making it fit
The machine has 32 cores, one disk and 32,768 process IDs, which threads use too. An agent has about 9 threads, a rank in C has 3, and the launcher one for each rank. So `test/measure/store-at-scale.sh` has ranks in C, where `kedge bench store` has them in Go.

| Attempt | What happened |
|---|---|
| Disks, shards of 2 MiB, all ranks call at once | The shared disk stalled. Threads that waited for it used up the IDs, and the job failed. |
| Disks, 512 KiB, one thread to run on for each agent | The IDs ran out again. The run had not ended 100 s later, when the script's limit came, and its logs were lost. |
| No disks, 2 MiB | It fitted, with 24,000 threads. |
| Disks, 512 KiB, and calls 10 ms apart | It fitted, with 23,400. |

The second attempt was not traced. On 64 nodes whose disks all froze for 35 s during a save, the checkpoint was durable 2 s after the thaw.

A later look found no leak. With one thread to run on, two agents had 8 and 9 threads after a save, and 9 and 11 for all of the 48 s in which their disks were then frozen. So a stalled disk costs an agent about two threads, and 2,048 nodes with their ranks leave about that many IDs for each. When the IDs of a job of eight hosts were cut below its need, its agents aborted, and `kedge run` ended with 70 after 7 s. The run that did not end was not reproduced. A site has one agent on each machine, so nothing was changed.

## Figures
The store is the test store, with 50 ms an operation and a knee of 64. Each try has a new store, so its drain begins at nine slots. Shards are noise, from a half to one and a half times the mean. A restore counts from the command that launches the ranks, since agents read ahead from then.
Counted from the ranks' first question, a rehearsal got 104%.

| Try | Starts, s | Requests a node | Drain, % | Cold restore, % |
|---|---|---|---|---|
| Disks, 512 KiB, 30 MB/s; an hour before the others | 8.9, 9.8 | 3.7, 2.5 | 93.1 | 93.9 |
| The same, on the release candidate | 7.0, 11.6 | 3.5, 2.4 | **88.8** | 94.5 |
| | 8.4, 10.2 | 2.8, 2.8 | 92.5 | 91.4 |
| | 8.1, 10.5 | 3.3, 2.6 | 94.6 | 94.3 |
| No disks, 2 MiB, 120 MB/s; an hour before, with two threads for each agent | 7.1, 6.4 | 2.8, 2.6 | 95.3 | 92.2 |
| The same on the release candidate, with one thread | 7.3, 7.7 | 3.0, 2.4 | 91.8 | **82.6** |
| | 7.1, 8.3 | 3.7, 2.4 | 95.0 | **84.0** |

Every restored byte was right. A drain kept about 4 cores busy, and a restore at 120 MB/s about 8. During the later tries, a small test of something else had up to four cores. The first allocation is stopped in good order, so no second start waits for a lease.

**The starts meet their aims, and the store's rate is missed in three of fourteen figures.** The first two tries had passed, and so nothing was changed. That was a wrong guess: margins of 2 to 5 points needed more tries before the code was fixed for the release.

- **The drain of 88.8%** needed 40.3 s for 35.8 s of bytes. It lost about 2 s in its first 13, with too few streams, about 1 s in a look at 102, and 1.2 s after its last bundle.
  In every drain the tuner went on to 68 or 102 streams, though about 20 filled the store.
- **The two slow restores** lost about 2 s while the ranks started. They then had at most 18 transfers at once for 30 s, at about 100 MB/s. When the tuner at last gave over 40, they got the whole rate.
  The earlier try had 29 from its first seconds. Two causes are possible, and neither was tested: the leader had half the threads, and samples that are taken while 2,048 ranks start may misjudge a rung for long.

The tuner has [since been changed](large-bundles-in-time.md) for the second of those causes.

A bundle here lasts well under a second, so the tuner judges streams by their own times. Bundles of 64 MiB or more, as at a site, are judged by their flow, which these tries did not reach.

## The emulated 8,192
`kedge bench control --nodes 8192 --rack-size 128 --cores 1 --repeats 3` ran in turns with release 0.6.0, on an idle machine of 32 cores. In this build's third run, the host kept the processors waiting for 155 s in all, and one node was wrongly called dead.

| Seconds | Release 0.6.0 | This build |
|---|---|---|
| All connected | 12.0, 9.8, 10.4 | 15.9, 15.5, 18.3 |
| From the last copy to saved, median | 0.81, 0.49, 0.63 | 0.72, 0.63, 0.82 |
| Until all have heard, median | 1.03, 0.81, 0.76 | 1.05, 1.04, 1.27 |
| From the leader's death to saved | 2.48, 2.50, 2.76 | **3.20, 2.90, 5.17** |
| From its silence to saved | 13.0, 9.4, 13.4 | **13.6, 18.6, 15.4** |
| The leader's processor time for a checkpoint | 4.6, 4.1, 4.1 | 4.5, 4.6, 5.5 |

A save is about as quick, and **a lost leader costs more.** The nodes connect in eight waves, and each now first asks the usher, which looks once a second. That would explain the first row.

A profile on an overloaded machine showed one new cost. At each glance at an overdue session, the leader asks the kernel whether [that host is quiet](judging-a-death-once.md), which took a sixth as long as its steps. A leader that is behind has thousands of those.
It is only a suspect. A build without the question was run on a machine that was too busy to tell them apart.
