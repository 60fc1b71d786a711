# Making the scripts steady

## The problem

Seven whole runs of CI in a row failed, each on one or two different tests of about 900. [Mending them one by one](test-layout.md#the-first-whole-run) did not end that.
For nine runs in ten to pass, a script may fail only once in about 8,500 tries, which no repeating can show. So we removed what the scripts share, and then provoked what was left.

## What they shared

The runner now prints each script's processor time and the bytes that it wrote. The 890 scripts took 11,760 s one after another, used 4,680 s of processor time, and wrote 138 GB.
That is 300 to 400 MB/s of mostly synced writes to one virtual disk, and five scripts made 56 GB of it. The first guess was that all waited for ext4's journal, but that disk has none. They shared its queue and its flushes.
They also shared 32,768 process IDs, the ports, and `/dev/shm`.

| Option | Outcome |
|---|---|
| Directories on tmpfs, or loop images there | Not built. Kedge rightly [refuses memory as a node's disk](disks-that-are-memory.md), and so do the earlier releases that the scripts run. |
| A library that makes `fsync` do nothing | Not built. Go makes its own system calls. |
| Weights, by which the runner admits heavy scripts | Not built. Each script would need a figure, and one heavy script still delays the others' syncs. |
| Smaller states | Not done. Each needs its own proof that the bug still shows, and the next row made it needless. |
| A sparse ext4 image for each script, mounted `nobarrier,discard` | Chosen. No flush reaches the loop device, so a sync ends in the page cache of the image. A deleted file's pages are dropped unwritten. A small machine just writes some of them back. |

[`sandbox`](../test/run/sandbox) sets that up in 70 ms, with namespaces for processes and the network. It also starts a session, which Linux's autogroup gives an equal share of the cores,
so a script with 30 busy processes cannot starve one with three. Go packages and planted bugs run in it too, but keep the network, since they may fetch modules. Scripts that cut the power have images of their own inside it.

With no other change, all 890 passed in 348 s, 36 at once, on a machine whose load average reached 97. Dirty pages, as sampled, stayed under 9 GB, and the time in which all tasks waited for I/O
stayed under 1% until the scripts that throttle their own disks began. It had been 10% over five minutes just before. We did not measure the sandbox's parts one by one.

## Limits

A limit only ends a test that has failed, so those of about 450 scripts were raised, by a program: waits to 120 s, and commands to 110 or 240 s.
The first version gave every command 240 s. That was wrong, since many bugs are a wait for the attempt deadline of 2 minutes, and those would have passed. A limit that was under that stays under it.
Three limits turned out to be meant to run out. Comparing each script's time before and after found them.

We ran 36 scripts whose verdict or trigger had changed on releases 0.1 to 0.3, and 24 said that some release does wrong. The other 12 passed there, or could not be set up.
A model that had written none of the changes then ran those on the commit before each fix, on 0.4, or with the bug planted, and all said so too. It also made ten scripts stricter:

- Seven could be ended by the attempt deadline, which lay close to their raised limits. They now give it an hour, and two others have a drain of 800 s or more. Three verdicts no longer read a clock.
- `files-save-holds-others` took any failure for the right one, even a wrong flag. `links-are-symlinks` took a `kedge run` that had to be killed for one that refused.

It also found that the simulation excused whatever went with a released allocation, even with no fault. `checkCalmEnd` now looks at the disks that remain. By itself it catches the planted `released-unrecorded` in 6 calm seeds of 10.

Some short limits bounded a set-up as well as a trigger:

- `--node-wait` also limited the wait for the last agent to join, which has a limit of its own. That was a fault of the product, and is fixed.
- The scripted rank's `WAIT` bounded every wait. `TRY` now bounds only the calls that may fail.
- `--restore-wait` also bounds each read of a healthy store, as documented. Scripts now give it 2 s at least.

Two scripts allow a call 100 ms beyond its half second. They now run before all others, which costs about 20 s.

## Provoking flakes

`go run ./test/run -stall 2s` freezes one of a script's processes, or all of them, or its file system, again and again. It uses cgroups, since many scripts send `SIGSTOP` themselves.

| Stalls | Load average | Result |
|---|---|---|
| 2 s, of any kind, in all scripts | 300 | 24 of 892 failed. Two of those were the injector's own fault, and two came from the new limits and checks. |
| 5 s, of the disk only, for most of the first minute | 250 to 420 | 30 of 888 failed, mostly for the reasons in the last section. |
| 3 s, of `kedge run` and its watchers only | 300 | None of 143 failed. |

| What it showed | Change |
|---|---|
| `kedge drain --wait` [overlooked a pin](bugs/drain-wait-forgets-stranded-pin.md) | The product is fixed. |
| A rank that only opened rank 0's output was refused if it started late | `fopen` had moved its offset, which passed for a write. |
| `mpirun` believed that `MPI_Finalize` was never called | The library sets the option that the Go tests already had. |
| An earlier release's `kedge local down` returned before its store had freed the port | The library waits for that. |
| A script that had passed hung as it cleared up, once in about 60 runs of those with Slurm and MinIO | It is process 1 and has adopted `munged`, and bash's `wait` never returned. It now polls for the processes that it killed, and 200 runs of 200 passed. |
| A Go test wiped every disk when its last checkpoint was only saved | It drains first. `go test -exec "test/run/sandbox test/run/stall 2"`, with whole paths, stalls those. |
| Models crashed, or jobs began, a fixed time after an event | They wait for the event. |
| An agent stood still as its ranks closed, and the finished job ended with 70 | The leader had last heard that they were connected, and the node had since forgotten the run. A node now reports how many ranks of that run closed, and a run whose ranks are all accounted for has not failed. |
| A slow disk kept a watcher from ending its start note, so the next run refused | The launch and the watcher wait up to 20 s for that. A launch that is told to end still gives a silent node only 2 s, so that a dead one does not delay the relaunch. |
| Two Go tests of `transfer` took their own stall for the silence of a peer | A read counts its patience in beats, of which a stall uses up only one. |

## Whole stages under load

Then the Go tests with the race detector, the scripts and the planted bugs ran at once, at a load average of 200 to 440. The detector found no race.

| What failed | Cause | Change |
|---|---|---|
| `equal-rack-cut-off-stops-saving`, one script of 912 | A sick leader yields, and its heir counted the nodes' lateness from zero, so six calls were skipped and not three. The first guess, that triage had forgiven them, was wrong. | The store also stands in for nodes whose verdict is sick. |
| The planted `members-unheard-of` was missed in 4 runs of 7 | Partners are a matter of timing, and the nodes that return first can have the whole checkpoint. | The scenario removes their copies. It was then caught in 6 runs of 6, and 3 runs of 3 passed without it. |
| The planted `hasty-refusal` was missed once | The checker files the refusal under promise 2 if the drain has ended. | Either number counts. |
| The simulation had not ended after 10 minutes | The detector made 94 s of processor time into more than 1,000 s, and took 9 GB. | It runs without the detector, since each world has one thread. |
| `uneven-load-skips`, at a load of 700 | An agent peaked at 2.70 states, against a bound of 2.65. But the script leaves that node 2.99 free. | Each node's bound is what it has free. |
| The planted `pins-not-awaited` was missed once, at a load of 800 | A pin was lost, but only the scenario's rollback said so. | That failure counts too. |
| The scenario `unsent` broke promise 6 | A rank that is killed in a call cannot say how long it waited for a core, and the 99th percentile left out no such wait. | Such a call is allowed 5 s, and the percentile is judged without those waits. |
| Slurm's `TestRehearsal`, earlier | Three rehearsals shared a limit of 3 minutes, and had started over 55 steps by then. | The limit bounds the job's silence. |

The runner had also never asked the sandbox for a network of its own. It does now.

## What a stall can still break

- An agent that stands still for over 1.25 s is taken for dead, and a store that does so for about 5 s costs the leader its lease. Kedge then rightly relaunches the job or changes the leader, which some set-ups do not expect. A longer heartbeat would slow every script that kills a node.
- The scripts on deadlines and on slow disks judge real time, with 10 s or more to spare in most.
- At a load of 700 to 880, `unpinned-comes-back` overran the runner's 8 minutes, and tests of `test/launch` timed out. That package runs dozens of clusters on one session's share of the cores.
