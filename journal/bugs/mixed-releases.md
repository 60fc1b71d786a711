# Nothing kept two releases out of one cluster

Scripts: `old-meets-new-cluster` and `new-meets-old-cluster`. A model found it by reading the changes since 0.4.0.

**How it showed.** Each release's commands were answered by the other's leader, and the links' names and the ranks' protocol number were still those of 0.4.0.
But a checkpoint's flags in the Raft snapshot had become a stage, so a voter of 0.4.0 would read every checkpoint as unsaved. And an agent of 0.4.0 does not record the pin that today's library reports as recorded.

**Fix.** The links' names share one number, which rose, and so did the ranks' protocol.

| Who comes | What happens |
|---|---|
| Today's agent or command, to 0.4.0 | It offers its own kind of link and then `Replaced`, which every release serves. An agent that takes the second has proved that it has the job's key and another protocol. Nothing is sent to it. |
| An agent or command of 0.4.0, to today's | Its link is accepted only to send the refusal, in fields that it prints. The agent logs that at once, and exits after its own 30 s. |
| A library, either way | The agent refuses its greeting. |

An agent that has once had a leader does not exit if a stray one of another release claims an epoch, since its memory may hold copies. It logs an error and waits.
A new allocation takes any living voter of another release for a leader, since it cannot ask.

**Other options.**

- A number in `Hello` comes too late: a leader of 0.4.0 has by then admitted the node, and may have given it a seat.
- A number in the claim would be copied by 0.4.0 into its own claim, as an unknown field.
- New names alone end in a TLS alert, which any program on a reused port could send. Release 0.4.0 would try for ever, and its `kedge list` would fall back to the store.
- The old library could have been let in. But it would report pins by notes that only a claim now reads, and guard outputs by leases that `kedge run` no longer keeps.

**Tests.** Both scripts failed before the fix. `old-agent-claims-epoch` covers the stray agent's claim.

**A false refusal.** Once in CI, a new allocation was told that the last one's agents, which had exited, were of another release. Any handshake that agreed on no protocol counted as that, and a data port agrees on none.
So the new agent's data port had probably got the old leader's number; the ports were not logged. Now only a peer that chooses `Replaced` counts. `TestADataPortIsNotTakenForAnotherRelease` failed before.
