# A script's own agents ended at a preemption's signal

Script: `test/privileged/launch/own-diskless-agents-preempted.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Diskless agents that the job's script has started end at a preemption's SIGTERM. Nothing reaches the store in 40 s of grace.

**Cause,** by the finder's reading. cmd/kedge/agent.go:69 asks for `--tethered`.

**Fix.** An agent in a Slurm step that gets `SIGTERM` ends only once the job has no ranks and nothing to drain. See [One way out](../one-way-out.md).

**Cost.** It takes 2 s or more to end. `SIGINT` still ends it at once.
