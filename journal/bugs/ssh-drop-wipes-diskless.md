# Diskless agents ended with their ssh connections

Script: `test/privileged/launch/ssh-drop-wipes-diskless.sh`.

A model found it. The class is LOSS, and the trigger is an ordinary fault: the connections from `kedge run` to its hosts are reset, as by a firewall or a jump host. No host fails, and `kedge run` lives.

A saved checkpoint survives the loss of any one domain, and is never dropped (promise 1). N23 excepts only `scancel` and the first node's death.

Every agent exits, and `kedge run` starts new, empty ones. The job resumes from step 1 although step 3 was saved, and ends with 0.

cmd/kedge/agent.go:76 ends a tethered agent as soon as its input ends, and cannot tell a broken connection from a dismissal. A diskless agent could stay until its copies are durable, unless `kedge run` has written a last word (`stop` in internal/launch/agents.go). That would also help with the lead no-last-drain.

The script needs `sshd.sh.inc` beside it, and Debian's openssh-server, which .ci/packages lacks.

**Fix.** `kedge run` ends an agent behind `--shell` by a word on its input, and no longer by the input's end. A diskless one that loses its connection stays until the job has no ranks and nothing to drain, and the relaunch uses it.

**Cost.** After `kedge run` is killed, its diskless agents stay until they have drained, and another run of the job is refused meanwhile. With a store that never returns, they must be ended by hand.
