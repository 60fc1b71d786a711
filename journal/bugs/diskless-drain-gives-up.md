# A diskless job gave up its drain, and its only copies

Script: `test/privileged/launch/diskless-drain-gives-up.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A diskless job ends during a store outage that outlasts `--node-wait` (1 minute in job.sbatch). With an hour to the deadline, `kedge run` exits with 1 and ends the agents. The saved steps are gone, though no node failed.

**Cause,** by the finder's reading. drain.go:184. Only the deadline's branch, above it, looks at `OnlyInMemory`.

**Fix.** No wait of the last drain ends while the job's own agents have the only copy in memory. The log says so once. See [One way out](../one-way-out.md).

**Cost.** Such a job waits until the store returns, its allocation ends, or it gets a third signal.

**Elsewhere.** A drain that finds no leader is tried again for the same reason.
