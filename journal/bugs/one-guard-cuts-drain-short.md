# One guard that is briefly cut off requeues the job in the middle of the drain

Script: `test/privileged/launch/one-guard-cuts-drain-short.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is two ordinary faults: the first node dies, and another node is off the network for 25 s.

**Promise:** run.md: if the first node is given up, "Kedge drains what the others hold, and requeues the job".

**How it shows:** The leader stays up. The job is requeued when the other node comes back, and the store has step 1, though step 3 was saved.

**Cause:** `DrainOrphaned` (launch/idle.go) gives up after one status that does not come within `OustWait`, or one broken command. Any one of up to eight guards then requeues the job for all.

**Regression:** No. It is a gap in 512a5930; release 0.5.0 does not drain at all.

**Fix.** A guard gives the command again if it fails, and gives up only once the drain has stood still for a minute. While it hears neither a working leader nor Slurm, it takes itself for cut off, and that time does not count.
A first version also waited out that minute when most nodes were gone, and `guards-die-with-first-node.sh` caught it. The guard now has the survivors go on, as `kedge run` would, so they drain too.
That script still failed once in CI. A variant with an undrained checkpoint failed every time. A drain that the leader had refused, since both holders had died, was given again for the whole minute. Such an answer now ends it, and the leader is told which nodes Slurm has given up. That variant then took 43 s.

**Test.** The script, which failed before the fix.

**Cost.** If the other nodes cannot drain at all, the requeue comes a minute later, and not up to 10 s.

**Not covered.** A node that reaches Slurm but not the leader for a whole minute still requeues the job.
