# An agent that died before a hand-over was never started again

Script: `test/privileged/launch/lobby-agent-not-restarted.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One agent of `kedge run --take-over`, or its remote shell, dies once before the hand-over, with no spare to cover it. The agent is never started again. The run says only "starting agents", and the job does not move. Seen for 70 s and 225 s; by the code it gives up after `--node-wait`, 10 minutes.

**Cause,** by the finder's reading. `awaitJob` (internal/launch/handover.go:113) never calls `agents.revive`, as runner.go:183, drain.go:173 and samenodes.go:22 do.

**Fix.** The wait for the job revives agents as every other phase does, by the list of those that wait at the old leader.

**Cost.** An agent that has never joined is started again after 30 s.
