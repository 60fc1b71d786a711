# With a run ID that an earlier allocation used, its deleted checkpoints keep their room

Script: `test/privileged/copies/same-run-id-fills-disks.sh`. A model found it while it looked for [the same mistake](same-run-id-misleads-nan-pin.md) elsewhere.

**How it showed.** After four saves in the second allocation, a node still had the copies of the first one's last two checkpoints. That is half of the disk that the manual asks for.

**Cause.** A copy names its checkpoint by the run's ID and the call's number. The leader took these for calls of the new run that had yet to be settled.

**Fix.** A copy whose bundle a known checkpoint has is of no open call, nor is one of a checkpoint that this leader has deleted.

**Not covered.** A node that is away at the deletion keeps its copies until the run has made as many calls, or has ended.
