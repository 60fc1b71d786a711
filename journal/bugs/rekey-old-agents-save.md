# rekey-old-agents-save

Script: `test/privileged/store/rekey-old-agents-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Agents lose the bucket, and `kedge rekey` succeeds although it can reach them. They go on reporting saves beside the new allocation, which is refused without the rekey.

**Cause,** by the finder's reading. `rekey` goes by the lease alone, and control/cluster/replaced.go:69 needs the old key.

**Fix.** None has been tried yet, and the script is expected to fail.
