# What a reading of the control plane found

## Problem
The tests and the simulation use a few nodes, saves that take a second, and a handful of pins. Halyard has 2,048 nodes,
saves that take 40 s or more, and hundreds of pins. The control plane was read against the promises with those sizes in
mind. Each fault below has a test that failed before its fix.

## Faults

| Fault | Fix |
|---|---|
| Three voters that lost one shrank to one. If the live follower was removed first, the dead one was half of the group, and the cluster had to start a new epoch. In a store outage it stopped. | The voter that is furthest behind goes first. |
| A leader whose last append was in doubt looked for a claim at that number. Once it was compacted, the fenced leader confirmed its commits. | The entry before each claim is kept too. |
| `kedge drain` waited 10 s for a run's last checkpoint, then spent 2,000 s on the one before and reported success. It did not wait at all during hashing, or after a change of leader. A new run threw that checkpoint away after the same 10 s. | A drain waits up to the attempt deadline. A new run waits 10 s and twice the last save's time. |
| A new allocation on the same nodes that lost the store just after its claim saved on echoes, while a rival epoch would have waited for nobody. | Echoes count once the store has that allocation's roster. |
| The last allocation's nodes stay in the roster until after the first save, unless `--nodes` is reached. Through a cold restore, a lost quorum then needed `kedge recover`, and a store outage stopped saves. | They are marked, and no majority counts them. |
| An allocation that overlapped the last one repaired the fragments of checkpoints that could never be whole. | Lost ones are not repaired. |
| Every claimant read every manifest before it claimed, within 10 s in all. For 2,048 nodes and 500 pins that works out at up to 160 GB from the store, again after each timeout. | Only the winner reads, with a limit for each file, and it renews the lease meanwhile. |
| Agents that saw one store under two paths each took it for a copy, and claimed it from the others for ever. | A copy waits for its lease to lapse. If the lease moves, the agent is refused. |
| Retention is the highest that any node asks for, but a new leader applied its own at once, and deleted durable checkpoints. | It collects once the nodes have had time to connect. |
| A rollback and its source can each be drained to a directory of their own. Damage to one logged both as lost, and the good one was then deleted. The simulation showed it at 1,223 seeds. | Only checkpoints with no other file in the store are lost. |
| An absent node was forgotten before repair had replaced its copies. Damage to the only other copy then lost the checkpoint, though the node came back. The simulation showed it at 2,135 seeds. | Nobody is forgotten while a kept checkpoint is short of copies. |
| A new epoch waited for absent nodes once, at its start. A run launched later took an older checkpoint at once, with no note, though the nodes with the newer records were seconds away. The simulation showed it at 479 seeds. | Until the epoch has saved, each run waits `restore_wait` from its first probe while a node is absent. |
| In a partition, a new epoch with no record of the last saved checkpoint took its copies for those of a failed attempt, and deleted them. The simulation showed it three times in 4,000 seeds. | While a node is absent, nothing is dropped until the epoch has saved, or a run with all its ranks has skipped for want of room. |
| For damage in the source's directory, `kedge verify` rewrote the rollback's file and reported it mended. | Both files are rewritten. |
| `kedge recover` failed if a waiting agent claimed the number after its entry, though it had worked. | It looks again. |

## Hundreds of pins
A new leader copied the catalog between two Raft heartbeats. With 500 pins of 2,048 bundles that took 0.69 s, near the
shortest election timeout. Sharing the records takes 1 ms (`go test ./internal/catalog -bench .`, one run on 4 cores of an
overloaded 32-core VM). A snapshot for a new voter still takes 0.53 s there. Keeping only the names of durable pins in the
catalog would remove that too, but rollback and verify would then have to wait for the store.

## A second reading
The first left three faults as limits. [Passing over](passing-over.md) covers the worst. Each fix has a test that failed before it.

| Fault | Fix |
|---|---|
| A run that outlived two epochs during one drain never heard that its checkpoint was durable. Records named a run by its number, which changes with each epoch. | They name its first number. The nodes remember that beside the fence, so the half that vouches for a run also tells it. The run's ID would not do: a launch that reuses one would be told of its predecessor's saves. |
| A record that returned after its run was resumed was not reported to that run, and with no record at all the run waited for ever. | It is reported when it is adopted. With none, the call is settled and the wait ends in `KEDGE_ELOST`. |
| A pin that was out of reach kept dead nodes in the roster, and so in every majority. | They are forgotten once a newer checkpoint is whole. The pin is never logged as lost while one of its holders is forgotten, since that node may return. |
| `kedge recover` went on from the entry before a damaged one. If that one had made a checkpoint durable, a restore went behind it, and the sweep deleted it. | It lists the manifests again. |
| The restore wait ran while living nodes looked for a new leader. With a wait of 3 s, `freeze-rack` passed over two whole checkpoints. | It starts after the time to reconnect. |
| In `two-racks`, a leader that could confirm nothing gave up eight attempts and had their copies dropped, but could not tell the run. The next epoch resumed the run and waited for each until the deadline, 2 minutes. | Orders to drop come with the last skipped call, which the nodes tell the next epoch. |
| If an epoch ended while the verdict on a restore was going out, some ranks went on and the others were told to probe again, and waited for them until the deadline. The simulation's deadline of 5 s hid that; half of its seeds now have 2 minutes. | The nodes tell the next epoch the verdict. |
| A rank that missed the failure of a round in one epoch was given a choice for it in the next, and waited for ranks that had moved on. | A resumed run's round fails once a later one is logged. |
| A new epoch that had none of a pin's keepers dropped the pin's copies after its first save, so the pin was incomplete when they returned. Giving a pin's record to every node would cost 8 GB at 10,000 nodes. | A pin travels as a gap does, and names the call that its copies carry. They stay while a node of the last roster is away, unless a whole run has skipped for want of room. |
| Copies whose record might be away were dropped after any skip for room, even one that the run's own unsaved attempts had caused. | Only after a skip with no attempt open, which dropping them could prevent. |
| On 256 machines, repair filled a node's disk, so that it skipped its own checkpoints. | Repair prefers a partner that keeps room for the next one. |
| With a node away, rot on the nodes that a rollback's drain met also counted against its source's good file in the store. Restores said that all was lost. | Rot is noted for each directory. |
| A backlog of more than 16 skips was counted several times: 1,051 for 348 calls. | Each is counted once. |
| A finished job's bundles stayed on the nodes. | `kedge clean`. An agent that deletes other stores' directories by age cannot know that they were drained. Nor can a command that reads the store alone, since saves go on without it. The leader can. |

## A restore that never ended
Two nodes died 0.8 s apart in `kedge bench job`, and took the job's only checkpoint with them. The leader answered `KEDGE_ELOST`, which also
means "restore again for an older one". The ocean model did so for ever, as would the VeloC and SCR libraries and `kedge files`. The fault
runner had missed it, since it probes first and takes any error from a probe as final. With nothing left, the answer is now `KEDGE_EUNREACHABLE`.
The checker and the simulation know that answer by its text, and judge it as before.
