# own-diskless-agents-preempted

Script: `test/privileged/launch/own-diskless-agents-preempted.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Diskless agents that the job's script has started end at a preemption's SIGTERM. Nothing reaches the store in 40 s of grace.

**Cause,** by the finder's reading. cmd/kedge/agent.go:69 asks for `--tethered`.

**Fix.** None has been tried yet, and the script is expected to fail.
