# The old nodes wait for a successor whose launcher is frozen

Script: `frozen-launcher-keeps-donors.sh`. A model found it [with random faults](hand-over-under-faults.md).

**How it shows.** A successor gets the job. Its `kedge run` freezes, and its model has not started, or dies before its restore. Nobody runs the job, and the old allocation keeps its nodes.

**Cause.** Donors take the job back once the lease stands still. The successor's agents renew it, with or without their launcher.

**Fixed.** The status says for how long no launcher has supervised a job that has neither resumed nor a rank. After `--restore-wait` and 8 s, the old launcher asks for it, and the leader gives it back by an ordinary cession. Letting the lease lapse would not do, since the successor's own agents claim first. Only an allocation that gave the job away asks, or two could pass it to and fro. The script now waits 150 s for that, and not 45.

The frozen launcher's model may only be slow to start. In one trial such a model started after the job had gone back. It did no step, and the output had each row once.
