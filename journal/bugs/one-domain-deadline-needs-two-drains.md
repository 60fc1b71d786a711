# With one domain, the last checkpoint waited behind an earlier drain

Script: `one-domain-deadline-needs-two-drains`. A model that tested the operator's tools found it. It takes only plain use.

**How it showed.** A drain took 34 s, and the stop came 53 s before the deadline, early in the drain of step 1. The last checkpoint waited for all of that, and `kedge run` overran its deadline by 6 s.
With two racks it ended 19 s early. In Slurm the last checkpoint would be cut off by the time limit. The margins are 3 minutes and a step at most, so by the code they stop hiding this once a drain takes about 6 minutes.

**Promise.** Kedge stops the job early enough for the last drain (run.md), and "a job's last checkpoint does not wait behind an earlier drain" (CHANGELOG.md).

**Cause.** `endsTheJob` gives up only the drain of a checkpoint that is saved, and with one domain none is before its drain ends. `stopper.drainLead` allows for one and a half drains, and does not count a save that is under way.

**0.3.0** does the same.

**Why 0.4.0 left it.** No fix was built, since neither way that we saw is safe by construction. Giving up the earlier drain drops a save that a call with `KEDGE_REQUIRED` was promised, and leaves the job with neither checkpoint if the last one is cut off.
Allowing for two drains stops every job with one domain earlier, by an estimate, and would end a short allocation before it has done any work.

**Closed.** After the advice to stop, a save that is under half drained gives way to the last checkpoint. [The last drain](../the-last-drain.md#one-domain) has the reasons and the cost.
