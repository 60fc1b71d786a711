# An idle half of the nodes gave up the store while it drained a pin

Script: `test/privileged/membership/half-abandons-pin.sh`. A model found it, since `regroup-abandons-pin` failed in one CI run, and then in 8 of 24 repeats. Its trigger is unusual: a cut, and an emptied disk.

**How it showed.** The leader had the only copy of a pin, and was draining it. About 9 s after the cut, the node with the empty disk began an epoch. The drain stopped, and the pin stayed on one disk.

**Cause.** A leader that hears just half of the nodes and has no run gives way to the other half, in two ways: it lets its lease lapse, or it marks the lease as idle ([half-keeps-the-lease](half-keeps-the-lease.md)). Neither asked whether it had a pin to drain.

**A wrong guess.** The first suspect was the earlier fix in `kedge run`, which forgets that it restarted an agent if a stale status calls the node up. The log of a failing run had no regrouping at all, so that change was dropped.

**Fix.** A leader keeps the lease, and does not call it idle, while a pin is whole on its nodes and not yet durable, and [the drain gets on](idle-half-with-pin-stops-job.md).

**Test.** The script launches the job on the empty node, which makes the trigger certain. Afterwards `regroup-abandons-pin` passed 12 of 12 repeats.

**Cost.** A job beyond such a cut saves nothing until the pin is durable, even if its own nodes have the pin too. This is reasoned, not measured.
