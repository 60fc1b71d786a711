# A spare that dies with a stray rank lets a set through

Scripts: `spare-dies-with-stray-rank.sh`, `loop-strays-on-unasked-node.sh`, `spare-dies-in-later-round.sh`, `loop-outlives-spare.sh` and `absent-node-dies-with-stray-rank.sh`. A model named these gaps when it added [lookouts](half-ported-script-loses-rank.md).

**Cause.** Silence counted as "no file here". `kedge files` also left out the nodes that an earlier launch had used.

| Idea | Verdict |
|---|---|
| Every save needs every answer | Chosen in the end. Each death of a spare costs a right script its launch, as that of any other node does. |
| Ask Slurm whether a step was on the dead node | It forgets a step that has ended, and cannot tell a model from a `cp`. |
| A launch's first save needs every answer, or the launch fails | Chosen at first, on the guess that one clean set shows that the script places its model. It shows that only of the first round. |

**Closed.** The supervisor relaunches for a lost spare only if the command is a script, and is watched or its latest run is a command's. A library's ranks are refused by their agents, and need no lookout.
A `kedge files save` that lacks an answer opens a run whose name its agent refuses and reports. So the launch ends even if the script ignores the failure, and even if it had opened no run before.

An agent does not show whether its node could have ranks. A node can be up and run no command, or run ranks while its agent is frozen. So before such a script's relaunch, `kedge run` calls the roll of the spares, and does without those that are silent.
One whose agent comes back counts again from then on.
A file on a node that an earlier launch used fails the launch, and not the job, since a thawed rank may have written it.

`loop-strays-on-unasked-node.sh` then failed now and then, for an older fault. If the lost node had been the leader, the next one did not know its host, so nobody asked it.

`lookout-dies.sh` had demanded that the launch outlive its spare. It now demands that the job finish in its second launch, with no crash counted.

**Limits.** Until Slurm has given a dead node up, it costs a script of `kedge files` up to 20 s at the relaunch and at each save. A script of the library pays the first only if it has yet to call Kedge.
