# A leg finishes on evidence

## The problem

In release 0.7.0 a leg finished if its command exited with 0 and the job had any later step than the leg before. Testers got that with no model running, with a shorter leg, and with a signal to the model. The tool then went on with the wrong input.

## The design

The store has a record of the leg that is launched: its span, its tries, where the job stood when it began, and the checkpoint with which its model ended. A leg must have saved a later step itself, and its own model must have run in the last launch or have ended before. The record is kept for each finished leg that another has followed, so it still holds after a rollback into an old leg.

A launch waits at most 10 s for the store to take the record. A leg that finishes leaves an empty record for the next, and archives copy them all. So only a leg of release 0.7.0 has none after it, and only then does a try take that leg's end as its own beginning.

## Two rules from a second test

A tester found nine faults in the first version. Two rules replaced the conditions that caused most of them.

**The legs form a chain.** A finished leg counts only if the next one that was launched starts at its end. The first version set a record aside for one request only, both for a branch that counts anew and for a leg that goes on with a later `--last-step`. Now the launch itself takes the record back, for every request. The loops that skipped doubled records went with that.

**Checkpoints are compared as marks, in one place.** A mark has a step and, for VeloC, the version of every name. The job is behind a mark if a name has fallen, and ahead if none has and one has risen or is new. No single number can stand for that: the name that was written last fails for a program with two counters, and the highest fails for one with an old name. A name that has gone does not count as fallen, just as a replacement at a later step takes no leg back.

| Option | Why it was not taken |
|---|---|
| Go only by which run saved the newest checkpoint | A model with nothing to do may restore and save the same step again. That checkpoint is the leg's own, and holds no new work. The run is used where steps mislead: for a checkpoint that no try of the leg saved, and for one with which the leg replaced what it began from. |
| Go only by IDs | The same save gets a new ID, and so does a rollback. |

Both were weighed and not built.

## What no evidence shows

Take two runs of a model that calls Kedge. In one, its input ends the leg at step 8. In the other it ends at step 3,000, but a daemon sends the model SIGTERM at step 8, and its handler has it save and leave. Both make the same calls with the same bytes, and exit with 0. Linux tells nobody but a tracer of a signal that another process has handled. A model may also leave early for a stop file or a timer of its own, with no signal at all. One run has finished its leg and the other has not, so only the user's word can tell them apart.

| Option | Why it was or was not taken |
|---|---|
| `--last-step` | Taken. It catches every early or late end. |
| Require it | Every script of release 0.7.0 would be refused, and a model with steps of varying length cannot name its last. |
| Launch the model again, and finish only if it then saves nothing | Each leg would pay another launch and a whole restore, about 450 s for the main job, and a script's last output would be written twice. |
| The library wraps the program's signal handlers | It misses `sigwait`, `signalfd`, stop files and every watched model. A program that saves and puts back a handler with `signal` would also call the wrapper with the wrong arguments. |

The last two were weighed and not built.

Two more pairs of histories look alike, and get the safe answer: [a watched leg that is stopped at its end](bugs/watched-leg-stopped-at-its-end.md), and [a leg that is stopped there just before an upgrade](bugs/upgrade-strands-ended-leg.md).
