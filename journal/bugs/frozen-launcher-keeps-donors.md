# The old nodes wait for a successor whose launcher is frozen

Script: `frozen-launcher-keeps-donors.sh`. A model found it [with random faults](hand-over-under-faults.md). It is open.

**How it shows.** A successor gets the job. Its `kedge run` freezes, and its model has not started, or dies before its restore. Nobody runs the job, and the old allocation keeps its nodes.

**Cause.** Donors take the job back once the lease stands still. The successor's agents renew it, with or without their launcher.

**A way to fix it.** While it has donors and no rank is connected, a leader could let the lease lapse once its launcher has long been silent. Its own agents must then not claim the next epoch, though they now go first.
A limit in the old launcher alone would also end a model that is only slow to start.
