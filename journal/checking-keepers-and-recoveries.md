# Checking keepers, shrinking and the verdict on a death

A model that wrote none of the product's code made these checks. It read each change, and then recorded what ranks, launchers and operators sent and got back while it broke things. A checker judged each record against the [promises](../docs/promises.md). Nine workers shared the machine's 32 cores, at a load of 25 to 110.

## What the new features promise

Besides promises 1 to 16, these were taken from [shrinking](../docs/reference/shrinking.md), [the small job](../docs/reference/keeper-job.md) and [faults](../docs/reference/faults.md).

| Promise | How a record is judged |
|---|---|
| Nodes that are let go owe nothing. | Most are wiped at once, and that excuses no later loss. The others come back with their old disks. |
| A shrunk job that loses at most one domain still drains. | The store's log, read with none of Kedge's code, must have the newest saved checkpoint at the exit. |
| A shrunk job comes back whole. | The requeued script must see all of its nodes. |
| Keepers that exit with 0 have drained, or have handed the job on. | The store's log must have the newest checkpoint and the pins. |
| With no fault, the next job resumes where the last one stopped. | Steps and digests are compared. |
| Keepers end. | Each small job gets 200 s. |
| No live node is evicted. | Each "lost" in a launcher's log needs a fault on that node. |

An episode picks a stage: the start, standing by, the stop, the gathering, just after the release, or the start of the next job. It then loses a keeper, a rack of them, all of them, the leader, the store, one or all of the old nodes, or a launcher. A node is killed, wiped, frozen, cut off or made silent, and its disk loses what was not synced. All the while, an operator pins, unpins, verifies, drains and exports. Some records add rollbacks, `kedge clean` and `kedge halt`, real deadlines, and launchers that stand still half of the time.

## Counts

| Records | Number | Episodes | Faults | Saved | Restores | Shards compared |
|---|---|---|---|---|---|---|
| Small jobs on hosts | 9 | 69 | 84 | 1,980 | 103 | 1,204 |
| Small jobs in a chain on Slurm | 2 | 5 | 5 | 583 | 4 | 32 |
| Shrinking on hosts | 5 | 42 | 80 | 1,681 | 61 | 836 |
| Shrinking on Slurm | 3 | 17 | 21 | 171 | 17 | 223 |
| Strain | 4 | 60 | 4 | 1,913 | 24 | 288 |

They had disks and none, rows, uneven shards, changing layouts, outputs, pins and a rule in steps. No restore gave wrong bytes or rows. One record ended with no checkpoint, as the page allows: all of its diskless keepers were lost just after the release, before anything had been durable.

The checker's other complaints were its own. It did not know that a rollback changes what keepers must drain, that an allocation's end takes its older undrained checkpoint along, or that a stopped agent may make a rank wait.

The seven new fault scenarios passed 31 of 31 runs on two cores. The new scripts each ran at least four times, with `-stall 2s` or on one to three cores. Besides the loss below, that showed one test that waited on a gain of 20 s, one that raced Slurm's requeue, and one that took a stalled agent's relaunch for a disturbance.

## Finds

**Keepers left with the only copies, and exit status 0.** Their launcher missed the 0.2 s in which the large job was listed as a donor, and took its own allocation for a rival. No record showed it: over 50 small jobs had passed. It came from `keeper-job.sh` under `-stall 2s`, once in four runs. A script that stops the launcher then showed it at will, and its control passed. The recorder stalls launchers since. It had also excused keepers that said that they were not needed, which would have hidden this.

The fix had two halves. The lobby's half closed the loss. The other was to hold the large job until the keepers' launcher had spoken, and did nothing on the real programs, since the old launcher's own question counted. The simulation and the fault suite passed, because their old launcher asks nothing.

These cost only time:

- After a job went to keepers, back, and to them again, three short allocations each waited for those keepers, though everything was durable.
- Keepers on plain hosts stood by for ever once the large job's launcher had been killed.
- Keepers with too little time were refused, but said that they stood by, and never gave the reason.
- The loss of one keeper of three, while they stood by, ended the small job, though two domains were left.
- A job that started within half a second of the keepers' leaving waited for them for 34 to 64 s, in 3 of 8 tries.
- The first version of shrinking gathered only the newest checkpoint, so the one before it was listed as lost at each end. Its author had changed that by the time that a script was ready.

The page said that keepers can hand the job on while the store is down. Every hand-over in the records waited for the store to answer, and the page now says so.

Each has had a fix. Scripts for the endless wait and for the job that starts as keepers leave now pass. The others were not repeated singly.

These were tried by hand, and held:

- The next job started at a random moment around the hand-over, 25 times, and always resumed from the right step.
- A watched program with an output went by way of keepers and then shrank, with its sets purged and the old disks wiped each time.
- A job was preempted before and after it had shrunk, and came back whole. One that was cancelled after it had shrunk stayed cancelled.
- Keepers died with the only copies of a pin, the job went on elsewhere, and later keepers got the same hosts. They drained the pin, and did not take it for a leftover.

## After the last fixes

Seven more records were made, at a load of up to 137. In the four that had keepers on hosts, the launchers stood still half of the time.

| Records | Number | Episodes | Faults | Saved | Restores | Shards compared |
|---|---|---|---|---|---|---|
| Small jobs on hosts | 2 | 17 | 22 | 349 | 25 | 300 |
| Small jobs in a chain on Slurm | 1 | 8 | 6 | 321 | 8 | 64 |
| Shrinking on hosts | 2 | 24 | 43 | 356 | 32 | 369 |
| Shrinking on Slurm | 1 | 4 | 4 | 61 | 4 | 56 |
| Other faults, and strain | 1 | 21 | 38 | 364 | 24 | 288 |

No promise was broken. The checker made two kinds of complaint:

- Two ends with no fault of their own exited with 7. An earlier episode had wiped five nodes in four racks, and a pin with them, so promise 13 requires that.
- Six pauses of 0.36 to 0.48 s came with no harm to the agent. They are within the bound of 0.5 s, but over the checker's own 0.3 s. Three came within 2 s in two separate records, which points to the machine's load. No earlier record had one, and the agents' scheduling had changed since, so a quiet machine should repeat this.

## Live nodes under strain

Nothing died in these records. Agents were stopped for times that grew to 2 s, links went out for up to 2.2 s or lost 2 to 30% of their packets, and the saves filled queues of up to 2 s. The build before the new verdict and the one after it had 28 strains each. Each called one live node lost, the leader or its neighbour, at 20 to 30% loss. So few cannot show that the two are equal.

The tests that moved from the launcher to the leader were tried with six mutants. Two lived, in guards for a new leader and for the moments after a suspend. Both have tests now.

## Earlier fixes that nobody else had checked

| Fix | Check | Result |
|---|---|---|
| Leave for room stands while a flaw is mended. | Read. A lost pin keeps its leave, which looked wrong. | Right: retention keeps a pin's copies whenever the store lacks a part. |
| A row that comes and goes takes copies. | 15 episodes and 33 faults on three rows. | Every promise held. |
| A bucket's certificate is never rewritten. | It was deleted under a leader, as the leader died, between allocations, and under frozen agents. | The job resumed each time. |
| A lost launcher's agents all leave. | 13 episodes and 38 faults, diskless, with launchers killed and stopped. | Every promise held. |
| A diskless node may have a second bundle, in `third-diskless`. | 8 runs, and the plant `cache-unread`. | The allowance was never used, and the plant is caught. It is weaker than before: a bug that loses at most two caches, and shows in the leader's own plan, would pass. The two scenarios with disks have no allowance. |
| Three tests begin their sets in order. | 10 runs each. | They write the same files and assert the same. |

## The simulation

Of 2,000 seeds, two failed, and both were the checker's mistakes. Another model confirmed each change as strict.

- **Seed 645.** A second backup was put back before the operator had answered the first one's question. The checker looked for advice in a question that nobody had asked. The next restore does ask, with a way on.
- **Seed 1606.** The only rank died with its row, and its call was still saved. With `--keep 1` that pushed out the checkpoint whose repair the test awaited. The test now follows the newer one.

With keepers, 500 seeds each of the hand-overs and of the small jobs had one failure each, 113 and 498, and the test of shrinking had none. Both were the product's. A new grace before hedging a bundle of one write outlasted the drain's deadline, so every drain was given up before it ended. After the fix, all 500 seeds of the hand-overs passed, and so did seed 498.

One change to a test was refused. It raised the time for which a dead node may be awaited from 15 to 31 s, because the simulated peers heard dead nodes. The model was mended instead, and the limit stayed.

## Leads that were not followed

- A node that is sick for coming and going keeps that cause if it then turns slow, so its row still counts as able to take copies until the saves show otherwise.
- A drain's patience doubles only once a stream has shown progress. By reading, a store whose every first write outlasts `--attempt-deadline` would still get no checkpoint. That was [later repeated, and fixed](bugs/slow-first-write-never-drains.md).
- When every restore failed because no checkpoint was left, the launcher blamed and evicted a node.

## Not tried

More than 12 nodes in a job, the features' targets for speed, and a Slurm newer than 22.05.
