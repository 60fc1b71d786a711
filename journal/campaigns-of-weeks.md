# Campaigns of weeks, at full-size times

Each earlier test in `internal/lab/hours` tried one long operation by itself. A campaign takes a job through allocation after allocation, with default settings, so that those operations meet. The package's documentation says how to run one.

## What is real

The launcher, the supervisor, the agents, Raft and the store's format are real, on a simulated clock. Three nodes and a spare hold 256 KiB each, which stands for 40 GB. A drain takes 33 minutes, an allocation 12 hours and a month 3 hours. A node fails every 3 hours.

A seed draws a monthly rule, diskless nodes and tight disks for the whole campaign. For each allocation it draws pins, verifies, outages of the store, shrinking, keepers and an early successor. Each has even odds, so a week meets most pairs.

The ranks are goroutines, so the C library is not in it. Nor are Slurm, the guards, the processor's time or more than a few nodes.

## The judges

The history checker judges the promises. `judge_test.go` judges progress: how much work the store lacks, whether every month reaches it, whether a required call is skipped or a launch repeated without a fault, and how much of an allocation is lost or left unused. Its bounds are sums of drains, and they are loose: the store may lack 3.5 hours of work, and more after a failure or an outage. `plant.sh` plants three bugs. A short campaign has caught each, but missed one on another run, since a seed does not fix the agents' races. So the CI puts them to unit tests, and `CAMPAIGNS=1` to the campaigns.

## What they found

- [A restore that read ahead was taken for a hang](bugs/read-ahead-taken-for-hang.md), and [a slow read for a stall](bugs/slow-read-taken-for-stall.md).
- [A drain beside a check stopped the job hours early.](bugs/shared-drain-stops-job-early.md)
- [An outage of the store was taken for damage.](bugs/outage-taken-for-damage.md)
- [A short pause of the store cost a whole drain.](bugs/pause-of-store-costs-drain.md)
- [A successor gave up on diskless nodes that were reading a pin back.](bugs/diskless-end-skips-read-back.md)

## Seen, and not changed

- **A drain can begin again and again.** A failure, a new leader and a hand-over each end streams in hand. Among three nodes those are the whole drain, where among 2,048 they are 64 bundles. In seed 11, two hand-overs and two failures came within two hours, with half of the store taken by reads. The store then lacked 7 hours of work, against a bound of 5.7, so **that seed fails**. No promise was broken, and the bound was left as it is. The keepers stayed for three hours as donors meanwhile.
- **Diskless donors can stay until the scheduler ends them.** They hold the last copies of durable pins, so the heir first reads each of those back. In seed 12 six kept checkpoints were not through after 2.7 hours, and the donors do not leave for their deadline while a proof is lacking. Nothing was lost, but the judge calls it an overrun, so **that seed fails** too.
- A last drain gives up after `--node-wait` of an outage, even if the deadline is hours away.
- A successor that arrives during a last drain is not handed the job, and restores from the store.
- An allocation with a verify beside every one of its drains still stops early.
- While keepers stand by, both launchers poll every 50 ms.

## False alarms

Most early failures were the model's own. Its sink counted a piece as done before it had passed, its readers did not share the store fairly, and a cancelled read went on taking bandwidth. Its outages also hit the nodes' own records. It sent keepers to a job that had moved on. The checker knows nothing of hand-overs, during which a list counts no copy on a donor, so it is not shown bundles that are short then. Suspect the model first.

## How much was run

A simulated day takes three to five minutes of one core, and a campaign can use only one. So the brief's 76 days would take four to six hours, and **they have not been run**.

Seeds 1, 4, 6 and 7 ran for up to 112 hours of the calendar, on builds that lacked some of the fixes above. Seeds 11 and 12 ran with all of them, and stopped after 64 and 95 hours of allocations, as told above. A seed that fails does not run out its week.

Seed 13 is the one whole week so far, and passed. It drew no months, no diskless nodes and no tight disks. Its 22 allocations were held for 173 hours, computed for 152 and kept 150 of those, through 109 failures of nodes. The store lacked 3.1 hours of work at most.
