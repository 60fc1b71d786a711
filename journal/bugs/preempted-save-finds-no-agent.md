# A checkpoint in answer to a preemption found no agent

Script: `test/privileged/launch/preempted-save-finds-no-agent.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Agents with disks end at the preemption's SIGTERM, so the model's checkpoint in answer to it fails. `--signal=TERM@N` does the same.

**Cause,** by the finder's reading. cmd/kedge/agent.go:69.

**Fix.** Agents with disks outlive the signal too. See [One way out](../one-way-out.md).

**Cost.** None.
