# Evicting bad nodes by experiment

A node that killed every rank on it ended a job beside two idle spares, and [so did a hung slurmd](bugs/hung-slurmd-idles-spare.md). In the campaign's hard schedule, 0.6.0 needed a person for the crashing node and for the slow one. The leader could not help, since it sees only agents.

## The shape

Package `blame` is given failures, saves and exams, and returns verdicts. The supervisor then shows an evicted node as *sick*. The rules for sick nodes already replace one, keep it as the last spare and have an ensemble claim another, so placement gained no rule. An eviction is a swap, so it cannot use up the spares. For a crash or a hang it is also free, since the job is relaunched anyway. What a wrong one costs is a false accusation, and the rules below are mostly against that.

The cases travel in the notice of `kedge run`, so the store log did not change.

## Where a crash began

| Evidence | Verdict |
|---|---|
| The leader's `rank-died` events | Their order is that of the reports' arrival, and they end with the epoch. |
| Each agent's time of its first death, on the job's clock | Kept, but weak. Open MPI ends the other ranks so soon that in 29 of 30 crashes on a busy machine all four nodes were suspects, with deaths within 25 ms taken as one. A rank that dies before `kedge_open` shows only as a node with too few. |
| What the launcher prints | Kept. Open MPI named the right rank in 38 of 40 crashes, and nothing in the others. |
| The same from the first launch on | It would put a pipe and a regular expression into every healthy job. So the first crash has only the agents' word, and a later one that names a node among its suspects counts as the second. |

At first, a crash that *might* have begun on the spare cleared the node. One run of the test with two bad nodes then gave up, because `mpirun` had named nobody. Now only a crash that names the spare clears it. The job's giving up clears whatever is still on trial.

The design asked for two crashes with no save between. A node that crashes every half hour would then never go, so two at any distance suffice. But a race that strikes any rank then got three of six nodes evicted in a day. Now the strikes must be more than chance gives, with C(failures, strikes) / nodes^(strikes-1) under a half, and a case is dropped when later failures elsewhere undo that.

## Hangs and slow nodes

Timing each checkpoint's copy was the first idea. It depends on the size of a shard, and compression depends on its land, so both measure uneven work. A rank's processor time says nothing either, since ranks that wait spin.

So an agent makes an *exam* of one second, and only when asked: after a launch's first saves, when the steps have slowed by a fifth, once an hour, and before a hung job is ended. It reads what the kernel has denied the ranks, times a fixed sum on their cores, and asks their file system for its free space. None of that depends on the work. An exam at every save would read `/proc` 3,200 times on a node of 128 ranks, at moments that differ between nodes, which a coupled job pays for in full.

A slow node was first compared with the step time at the last exam that found nothing. One noisy exam then made the slow pace the usual one, and hid the node for good, in one of the first five seeds. Now a rise is examined twice, one miss does not end a lag, and a lag that lasts an hour is tried whatever the steps were.

**A stalled file** looks like a bad node, and the experiment cannot tell: the stall has to end some time, and then the eviction seems to have worked. With stalls of 5 to 35 minutes, 116 of 200 jobs ended with a node evicted. So a hang is no proof unless the rank was stopped, or only its node had lost the file system. Otherwise the node stays on trial, and nobody is told to report it.

A relaunch used to forget the lags, and any node that had lagged too briefly put off the eviction of all. In the hard campaign a fault comes 20 s after the slow node, which took 15 to 19 s to evict, and two of three trials on a quiet machine then needed a person. Their logs were not kept, so both causes come from reading, and each has a test that failed. A lag now outlasts a relaunch if the next exam shows it again, and open cases hold up a proven one for three more exams at most.

**Not found:** a node that is slow with no sign, as from its memory or its link. Trying the nodes a few at a time would take hundreds of relaunches at 2,048 nodes with nine spares, and every season's uneven work would set that off. The campaign's slow node had no sign at all, since all of its ranks slept alike. It now has a stray process on its core, and its steps are as long as before.

## Over many seeds

`go test ./internal/launch/supervisor -v -seeds 300` runs the real supervisor on 4 to 12 nodes with three spares, for up to a day of 15 s steps. Exams err by a tenth, and one in fifty by any amount.

| Trouble in each of 300 jobs | Relaunches | Evictions | Evicted at the end |
|---|---|---|---|
| A node crashes at every launch | 600 | 300 | 300, all bad |
| It crashes in one step of 100 | 600 | 300 | 300, all bad |
| Two nodes crash | 1,138 | 600 | 600, all bad |
| A node hangs | 600 | 300 | 300, all bad |
| A node is 1.5 to 2.5 times slower | 300 | 300 | 300, all bad |
| Uneven work that comes and goes | 0 | 0 | 0 |
| The file system stalls | 3,620 | 0 | 0 |
| One file stalls | 3,620 | 1,346 | 169, none called at fault |
| A rank lags on any node | 833 | 833 | 33, whose trials were under way |
| A rank always crashes | 806 | 300 | 0 |
| All ranks always crash | 1,267 | 384 | 0 |
| A rank crashes in one step of 200 | 7,087 | 1,119 | 48 |
| Any rank crashes, in one step of 300 | 5,362 | 399 | 63 |

Only the slow ones' evictions cause relaunches of their own. In the last two rows a good node stays evicted in one job of five or six, until its case expires. It is then a spare, and takes a dead node's place like any other.

## The campaign

On the hard schedule, seed 1, the job needed no person, where 0.6.0 needed one twice. It lost 69.0% against 75.9%, but at a load of 50 to 130, and with other data, so only the counts can be trusted. The slow node went 15 s after it was struck, for one relaunch, and cost 1.3% of the campaign. The crashing node cost two relaunches.

A run under Slurm then showed a fault that the seeds had missed. A node hung, and its successor in the slot later crashed. That cleared the first, which got its ranks back, and the job gave up. Now only the same kind of fault clears a node, and a proven case stands while no other spare is left.

## A hang at the start of an allocation

A job's hangs were noticed only after two saves under the same `kedge run`. But a new allocation is where new nodes are met, and one that hangs `MPI_Init` held the job until its time limit. The notice now carries the longest silence, with the start, and a hash of the command. It is not used after a run that came to its end, since the script may then have only its own work left.

## Crowded machines

Where most nodes' ranks wait for cores, as when many agents share one machine, one of them is often 1.3 times worse than the median for seconds on end. So a wait for cores counts only while the median node loses under a sixth of its time. That was reasoned, and no false eviction had been seen.

## Two costs of doubt

A hang may have been a long step, so the next launch is given four times as long. That made the second hang on a bad node last 40 minutes. It now stays at 10 if the exam has shown a stopped rank, or a node without its files. A rank that is merely in the kernel may be writing a large file, so it still gets the longer time.

A job with `--sizes` would shrink sooner than use an evicted node. With a doubtful case, a stalled file could thus cost it a spare after all. Such a node is avoided at that price only until the job gets on.

## A strike that outlived its run

A test ran a failing program twice with `--max-failures 1`. The first run's crash was still on record, so the second evicted the node and launched again. A run that gives up has put its failures down to the program, and now forgets their strikes.

## The hard schedule on a quiet machine

These are three seeds of `kedge bench campaign --schedule hard --data global_ocean.f64be`, in turns on 32 cores that ran nothing else. *Before* is "journal: give the size of the code for outputs", and *after* is "blame: forget the strikes of a run that gives up". All six results were the unbroken run's.

| Percent of node-hours, seeds 1, 2 and 3 | Before | After |
|---|---|---|
| Lost | 72.5, 74.8, 73.3 | 61.5, 64.9, 60.7 |
| To the slow node | 3.8, 3.9, 3.6 | 1.2, 1.5, 1.2 |
| To work redone | 5.4, 5.6, 6.3 | 3.9, 6.4, 7.2 |
| To noticing and waiting | 10.6, 11.1, 10.7 | 9.6, 12.1, 9.4 |
| To starting agents | 13.5, 13.5, 13.5 | 7.2, 8.9, 8.5 |
| To the last save and drain | 7.9, 8.5, 8.1 | 9.4, 5.5, 6.9 |
| A person was needed | Once in each, when the job gave up | Never |
| Worst recovery, s | 84, 87, 86 | 39, 39, 40 |

**The gain is not that of evictions alone.** Every other change between those commits is in it, and about five of its eleven points come from starting agents. The slow node's 2.5 points also rest on the change to the model: before, it had no cause that could be seen, and no build would have found it. The model has no blocks, so `--sizes` played no part, and the loss of more nodes than spares still costs an allocation.

The target of half of 0.6.0's 76% is missed. Spares are 12 points of the loss, and delays that cannot be scaled about 20.

## No checkpoint to restore

A job that had lost all of its checkpoints failed at each launch, and the node whose rank heard so first was evicted. A crash is now put down to no node while the job has saved and the leader has nothing to restore. A leader that is still gathering its nodes is not believed in that.

## A command that ends first

With `--shell` and a command for each rank, on an overloaded machine, a good node was evicted, and the bad one only at the eighth crash. Its peers noticed the death, and one of their shells ended sooner. If the agents saw deaths elsewhere over 25 ms before, those nodes now stay suspects. The command's node still comes first, since an agent can wake late. So a good node whose command ends first twice running can still be put on trial. The fix has a unit test, and that run was not repeated.
