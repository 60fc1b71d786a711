# The agents of a `kedge run` whose machine had died barred the job

Script: `test/privileged/launch/ssh-dead-launcher-bars-job.sh`.

A model found it. The class is HANG, and the trigger is an ordinary fault: the machine of `kedge run --shell ssh` loses power, and so closes no connection.

After the first node's death, the job resumes from the newest checkpoint that its next nodes or the store hold (docs/run.md).

The same command on another machine exits with 10: "another `kedge run` has a job on this store; stop it with `kedge halt`". A halt succeeds, but the refusal was still there 90 s later. By the code it lasts until sshd gives the connections up, which can take two hours, or somebody kills the agents on each host.

An agent learns that its launcher is gone only from the end of its input (cmd/kedge/agent.go:76), which has no heartbeat. `checkFree` in internal/launch/site.go takes the agents' allocation for proof of a living `kedge run`.

The script needs `sshd.sh.inc` beside it, and Debian's openssh-server, which .ci/packages lacks.

**Fix.** An agent whose input has been silent for 30 s ends once the job is halted, has no ranks and has nothing to drain. Silence alone is not enough, since `kedge run` may only be suspended, and needs its agents' word for its verdict.

**Cost.** Such agents ask the leader every few seconds.

**A later failure.** The script failed once in a whole run. By reading, the first two agents had left before the third asked, so that one never heard of the halt. Each now stays for two more turns. The failure was not repeated, before or after.
