# A pin is owed before its call returns

## The problem

Promise 13 says that a pin reaches the store, or you are told. Up to 0.4.0 a pinned call was as brief as any other, so it could return before anyone else knew of it.
Four mechanisms tried to catch up afterwards. Agents reported skipped pins, ranks repeated their pins to a new agent, the leader listed a run's open pins as it ended,
and rank 0 left files in the store for `kedge run`. The files alone caused [four false reports](bugs/pin-note-outlives-reset.md), and the repeats [a fifth](bugs/pin-missed-while-agent-restarts.md).
Two scripts still showed pins that were lost with only `KEDGE_SKIPPED` to say so.

## Options

| Option | Verdict |
|---|---|
| `KEDGE_PIN` implies `KEDGE_REQUIRED`, and nothing more | This was the plan. It closes both scripts, but the files could not go. An agent can accept the call and die with its ranks before it has told anyone. Not built. |
| The call waits until the checkpoint is saved | It needs no record at all. But it waits for the other ranks, so it would deadlock a program whose ranks talk between their calls, or a process that has several ranks. Not built. |
| The agent writes the file | Every node would write to the store for each pin, and no pin could be taken while the store is down. Not built. |
| The leader records the pin first | Chosen. |

## The rule

A pinned call is a required call. Its agent reports the attempt, and the leader logs a missed pin that is marked as *owed*. Once the store log or most nodes' disks have that
notice, the leader's orders say so, and the call takes its snapshot. If only the nodes have it, [its result says that](bugs/pin-owed-while-store-is-away.md). The entry is closed when the checkpoint is saved. The status leaves it out while the leader has the attempt in hand.
So no event has to be noticed for a pin to count as missed. Only its save has to be, for it not to.

The library's list of pins and its thread, the files, their report by `kedge run`, their deletion by three commands, and the leader's look at a run's end are all gone.
Agents still report pins that were skipped at the call, since `kedge_skip_call` does not wait. A claim takes in the files that 0.4.0 left, and then deletes them.

## Cost

With 1 MiB of state, three agents and a store on a local disk, 21 pinned calls took 18 to 90 ms, with a median of 44 ms. The machine had five times as much work as cores. It was not measured at scale.

A pinned call copies its state, as any required call does, unless `KEDGE_SNAPSHOT` says otherwise. It waits through an election, and each pin costs one more entry of the store log.

A call that a crash cuts short before it is recorded leaves no trace, just like a crash before the call. Under `kedge run`, 0.4.0 reported it, and a call that had failed for want of an agent.
While a pin's only node is cut off, the status lists the pin as missed, and takes that back if it is saved after all.

## Tests

`test/e2e/pins/pin-dies-with-its-node.sh` fails on 0.4.0, and so do `pin-unheard-before-run-ends.sh` and `pin-unheard-before-run-is-replaced.sh`. The stories are in `unsaved_pins_test.go`.
