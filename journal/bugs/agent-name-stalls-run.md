# `kedge run` waited for an agent that had another name

Script: `test/privileged/launch/agent-name-stalls-run.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `kedge run --agent "--name first"` on one machine waits twice `--node-wait`, 20 minutes by default, for a node that is up under that name. It then says that the same command will resume the job.

**Cause,** by the finder's reading. internal/launch/site.go:154 expects the names of the hosts.

**Fix.** `kedge run` names its agent on one machine after the user's flags, as it always did on other hosts.

**Cost.** `--name` has no effect there.
