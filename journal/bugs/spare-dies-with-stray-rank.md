# A spare that dies with a stray rank lets a set through

Scripts: `spare-dies-with-stray-rank.sh` and `loop-strays-on-unasked-node.sh`. A model named these gaps when it added [lookouts](half-ported-script-loses-rank.md).

**Cause.** Silence counted as "no file here". `kedge files` also left out the nodes that an earlier launch had used.

| Idea | Verdict |
|---|---|
| Every save needs every answer | Each death of a spare would cost a right script its launch. |
| Ask Slurm whether a step was on the dead node | It forgets a step that has ended, and cannot tell a model from a `cp`. |
| A launch's first save needs every answer, or the launch fails | Chosen. One finished set with clean spares shows that the script places its model. |

The next launch does not wait for a node that was down as it began. A node can also be up and run no command, and would then fail every launch. So after a launch that saved nothing, `kedge run` first calls the roll of the spares.
Such a launch counts as a lost node, not as a crash, if the leader has lost the spare too. A file on a node that an earlier launch used fails the save, and not the job, since a thawed rank may have written it.

**Limits.** A launch's first `kedge files save` asks dead nodes too, for up to 20 s. A script that places its model at first, and not in a later round, is caught only while the spare lives. A loop that ignores a failed `kedge files save` is not launched again, and each of its saves fails while the spare is silent.
