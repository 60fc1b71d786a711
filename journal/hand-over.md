# Handing the job from one allocation to the next

## The problem

At each change of allocation, a job waited for a whole drain, a start-up and a whole read. At Halyard that is over 2,000 s in every 43,200, for bytes that the links move in 4 s. If the two allocations overlap, the state can go from node to node.

Two things must then hold under any fault: two runs never commit, and no kept checkpoint is lost.

## Three designs

The first two were weighed on paper, against the code. Only the third was built.

**(a) One epoch for both.** The new agents join the living epoch as members. One entry moves the right to run, the voters and the lead follow, and the old nodes leave. This was the first guess, because one Raft log orders everything, and the catalog never has to be gathered again. Reading the code changed that:

- Every rule about majorities assumes that an epoch has one allocation: the wait for half of the roster, the nodes' confirmation while the store is down, the idle half, the disks that vouch for the roster. Each would need a second roster during the overlap, and a joint one at the switch.
- Outputs are stamped with the epoch's number, and that is how a launcher which is cut off learns that it was replaced. With one epoch for both, it would move its successor's outputs aside.
- If the new nodes die after the voters have moved, the old ones must start an epoch of their own, with whatever is left of the others as donors. So (a) needs all of (b) as well.

**(b) A new epoch, with the old agents as donors.** A change of epoch is already safe at any moment, and the simulation has always tried it. The new leader gathers records and copies from the donors as it does after any restart. But the new agents have no leader before the switch. Nobody could say whether they are up, or whether they can reach the old ones, before the old model is stopped.

**(c) Design (b), with a lobby.** The new agents hold sessions with the old leader, which lists them in its status and otherwise does not know of them. They are in no roster, so they cannot be spares, partners, keepers or voters, and their loss changes no count.

## The steps

1. The successor's launcher repeats `TAKE_OVER`. That is not logged: it lapses after 15 s, with a change of leader, or when the successor loses a node. Of two successors, the first keeps its place.
2. The old launcher stops its model and sends `HAND_OVER`. The leader waits for the last save, ends the run, and has the store log say so. Whatever fails up to here leaves the job where it is.
3. One Raft entry, the *cession*, decides. No run begins in that epoch again. Its leader then writes a vacant claim for the successor, which names the old allocation as a donor, and the checkpoints that only its nodes have.
4. A new agent claims the next epoch. The donors join it. `fleet.Live` leaves them out, so every rule that chooses nodes is right without knowing of them; the few that read reports use `fleet.Heard`.
5. The new nodes fetch their shards while the model starts. A donor's copy counts for no domain, so ordinary repair brings every kept checkpoint into two new ones. A drain goes on in its directory, as after any restart.
6. Once the new run has restored or the job is halted, and every kept checkpoint is durable or has its copies and its record in two new domains, the log drops the donors. Only then are they told to end.

## Why two runs never commit

An epoch can save without the store, if most of its nodes confirm. That is the hole: an allocation that is cut off from the store and from the other one goes on saving. Two rules close it.

- **While the log names donors, only the store confirms.** So the donors can take the job back with an ordinary claim, which stops the successor at once. The cost is that a store outage in those seconds holds up the new run.
- **A successor never claims beside an allocation that is merely silent.** It needs half of the voters to refuse its connections. The first version of this rule applied only to agents that had seen the old allocation alive. An agent that started a moment later would have claimed for them all.

The donors take the job back once the lease has stood still for 8 s and the successor's voters refuse connections, or else after `--restore-wait` more. The successor is then a donor in its turn, and brings what it has saved. Its model, if it was only frozen, is a replaced run like any other.

The donors stay until the new run has restored, and not only until the copies are safe. The likeliest failure is a successor whose model cannot start. The status says when the copies are safe, so a launcher may leave sooner.

## What it costs

`go test ./internal/lab/hours -long -run Hours/HandOver -v` has real agents on a simulated clock, with 40 GB a node and links of 5 GB/s. The link's time is 8 s, and a drain and a read would take 4,000 s. The time runs from `HAND_OVER`, with the last checkpoint saved, to the first step.

| The model starts in | The job stands still for |
|---|---|
| no time | 8.35 s |
| 60 s | 60.2 s |

On real clocks, with nine agents and an S3 server on one loaded machine, the new epoch served 0.15 to 0.25 s after the cession. So the gathering that design (a) would have saved is cheap. It grows with the number of durable checkpoints, whose manifests the claim reads. It has not been measured on thousands of nodes.

## What the tests found

- A repair that was under way at the release went on from the store. A repair now ends when its last source leaves the nodes.
- With all donors cut off, the new run fell back, and its first commit, not yet saved, passed for proof that the handed checkpoint was known. The donors were released with the only copies.
- With one domain, a last save that stood still was given up, and the job was handed over without it. Now the hand-over fails.
- A node that had died before the hand-over cost every restore 2 s, on real agents. The log names the newest checkpoint, so once that is whole, no restore waits for anyone.
- At first the log named only the newest checkpoint. A donor that was away with the only record of an older one was released (2 of 700 seeds).
- A successor whose predecessor had died waited only 2 s for it, and then found "nothing to restore", though the old agents were restarting. It now waits `--restore-wait`, if the log shows a drain under way.
- A successor that started just after a power cut had never seen the old allocation alive, and named no donor. The old agents came back and were refused, with five saved checkpoints. Now a successor always names a donor. That costs time if it never returns: with `--take-over` the job resumed after 30 s, or 60 s if a drain was under way. Without the flag it takes 0.4 s.
- With shards of one chunk, every reader took all from the same holder, and the transfer took twice the link's time: 16.3 s, against 8.4 s now.
- The remains of a lost pin, which nothing repairs, kept the donors for ever.
- If all of the old nodes die in the middle of a restore, that restore fails, and the next one chooses again. The history checker had no rule for that, since until now the holders could not all go while the ranks' nodes stayed.
- Reading found one more. A successor of which too few nodes have come puts them in the roster, under the old allocation's name. The old one would then have waited for those nodes in order to take the job back.

## What it does not do

- A diskless job's checkpoint that stays only for its drain has no record on the nodes. Its drain starts again with the newest.
- Released nodes keep their files, as a last resort. Another job may delete them for room.
- A launcher that is frozen cannot end its model. If the job is taken back meanwhile, that model's ranks live until their next call is refused.
- A donor that is away with the only copy of something is waited for 20 times `--restore-wait`. After that, the checkpoint is lost like any whose nodes are gone.
