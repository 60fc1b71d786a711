# Random campaigns under a real Slurm

Testers found about forty bugs in how a run ends, and most needed two ordinary events at an awkward moment. Each got a script, but a script tries one pair. So [campaign.py](../internal/lab/endings/campaign.py) draws the pairs.

A seed chooses:

- **The site.** The job is an ordinary user's, with no accounting. The site may have `PrivateData`, a hidden partition and a reservation, and may forget a job after 5 s.
- **The job.** It is plain, or has `--requeue`, `--chain`, two successors, hand-overs without a pause, or keepers.
- **The rounds.** Each has one or two events, up to 3 s apart: a warning, a stray SIGTERM, the time limit, a halt, a cancel, the model's end, a killed launcher, a first node that dies or is set down, or a store that hangs for up to 30 s.

After each round, the job must save again or leave the queue. If it leaves, it must have finished and said so, have been stopped by a person, or have sent `gave-up` or `cannot-start`. A job that was to go on may send those only for a reason that the manual gives. No launch may begin after a halt or a cancel that was confirmed, no end may be announced for a job that goes on, and every restore is compared byte for byte. A job that has left is submitted again, so an old halt meets a new run.

| Option | Verdict |
|---|---|
| A scenario of `kedge chaos` | Not built. That has no scheduler, and the bugs were in what Slurm says and when. |
| An imitation of Slurm on a simulated clock | Not built. It would replay exactly, but it would share Kedge's own beliefs about Slurm. |
| **Real Slurm 22.05, with a driver that watches from outside** | Chosen. A seed fixes the events and not their timing, so a failure may need a few tries to repeat. |

The CI runs `random-endings-requeue.sh`, `random-endings-chain.sh` and `random-endings-keepers.sh`, of two rounds each. [Two planted bugs](../internal/lab/endings/plant.sh) must be caught.

## What they found

- The guards were released before the requeue, and a first node that was set down in between ended a chain unseen. They now stay until `kedge run` exits.
- A halt that was refused as too late was counted all the same, so the requeued job took itself for halted, and left unseen. It is no longer logged.
- With a `--node-wait` shorter than `--restore-wait`, a chain that had lost its nodes gave each allocation up just before its leader would have gone on. The campaigns shorten both now, as the defaults have them in proportion.

## What was wrong with the driver

Twice a job stood still with "launch failed requeued held". The first guess was that the driver started requeued jobs too early for `cred_expire`, and it now cuts only longer pauses short. The cause was another. The driver resumed a node that had been set down, whose slurmd still listed the job's script as running, and refused the requeued job as a duplicate. It now restarts such a node, as an administrator would. Kedge has no process in a job that Slurm holds, so only the alert `KedgeJobNotBack` tells of one.
