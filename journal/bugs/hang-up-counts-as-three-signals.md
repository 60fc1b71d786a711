# One hang-up counted as three signals

Script: `test/privileged/launch/hang-up-counts-as-three-signals.sh`.

A model found it. The class is LOSS, and the trigger is an ordinary fault: the user's ssh session drops while `kedge run` runs under `timeout --foreground`, the form that docs/run.md gives.

On SIGHUP the job is to take a last checkpoint and drain, and only a third signal gives up the drain.

The log says "ended by a third signal (hangup)", and the agents end. A diskless job had saved step 3, and only step 1 is left. With nothing slowed, two hang-ups of three gave the third signal. Without `timeout`, two of four gave "got a second signal", and so cost the last checkpoint.

The shell sends SIGHUP to its job, the kernel does so again as the shell exits, and `timeout` passes each on. `countSignals` in internal/launch/runner.go counts them all, as does `len(o.Signals) > 1` in internal/launch/supervisor/stop.go. A SIGHUP should count only as a first signal.

The script needs `sshd.sh.inc` beside it, and Debian's openssh-server, which .ci/packages lacks.

**Fix.** `SIGHUP` counts only as a first signal.

**Cost.** None.
