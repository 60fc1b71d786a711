# A short pause of two nodes during the last drain loses a diskless job's last checkpoint

Script: `test/privileged/launch/pause-in-last-drain-wipes-diskless.sh`.

**Found by** a model that tested the system.

**Class:** LOSS. The trigger is unusual: nodes in two domains pause for longer than `--restore-wait`, which is 30 s by default.

**Promise:** docs/run.md says that while only the memory of diskless agents has a checkpoint, `kedge run` waits until the allocation ends or it gets a third signal. The promises page says that a pause may cost only time.

**How it shows:** A job on five racks has finished, with an hour to its deadline. The two holders of one shard pause during the drain. About 13 s later, with `--restore-wait 3s`, `kedge run` exits with 8 and ends every agent, while it advises starting agents on the nodes that may hold the rest. The next run resumes from step 1 in place of step 3.

**Cause:** `drain` in internal/launch/drain.go takes any error from a leader as its word that no copy is left. But `newestStranded` gives `Unreachable` after only `--restore-wait`, for holders that are merely absent.

**Release 0.5.0** passes the script.

**Suggested fix:** While `holdsOnlyCopies` is true and a node is down whose agent's command still runs, ask for the drain again, for `--node-wait` at least.

**Fix.** None has been tried yet, and the script is expected to fail.
