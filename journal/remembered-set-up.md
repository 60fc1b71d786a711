# Remembered set-up

## The problem

`kedge plan` gave resuming 2.6% of Halyard's runtime, and 7.6% of the largest sites'. Four fifths of that is the model's own set-up: 240 s at every relaunch, which computes what the broken run already had.

## The design

**One call.** The first sketch had two, recall and remember. They could be given different keys, and a program could remember without having asked. A loop whose body runs once, either way, has neither fault, and it reuses `kedge_field`, so Fortran's types and Python's values needed no new code.

**The rank decides what is fresh.** A memo begins with a text of all that it was made for, and ends with a sum. The rank that recalls it writes the text that it would write now, and compares. Agents and the leader never look inside, so none of their mistakes can make a stale memo pass.

**All or none, with no entry in the catalog.** Each rank verifies its memo, holds it open and sealed, and then votes. No vote is ever taken back, so the verdict is a function of the reports, and any leader gives the same. The leader's list of whole sets is only advice to ranks that have yet to vote. A rank that has voted yes and loses its agent gets an error and not "compute", since the others may have been told to recall.

**One floor.** `kedge run` stamps each launch, and names the earliest launch that it may recall from. That floor is part of the text. Agents and the leader can only raise their own copy of it, as at a close or a rollback. So every way of dropping memos is a maximum, which needs no order among messages.

**One way to move them.** The leader tells a node to read memos from another. That makes the partner's copy, mends it after a loss, reads ahead for a spare, and serves a rank that turns up where nobody expected it.

**Memory.** No decision of the pool counts memos as used, and each growth of the pool sheds them. So they cannot cause a skip.

## Ways to be stale, and what bars each

| Case | A simpler rule, and why it fails | The rule |
|---|---|---|
| A script runs one model on inputs a and b, and the fault comes in b | The key, or the arguments: `cp a input` leaves both the same. The program's place in its launch: a script may skip what is done, so b is second at first, and c is second next time. | Only the first program of a launch has memos, and a second drops them. |
| The fault comes between a and b | "Drop when all ranks have closed" misses a node that dies just after its close. | Any rank's close drops them, and waits up to 2 s for the leader to know. |
| The set-up reads the forcing of the restored date | The key: a program that forgets the date looks like one that does not need it. | A set-up after a probe or a restore is bound to that checkpoint, unless the program declares `KEDGE_ANY_STEP`. |
| A partition that is not reproducible is computed anew, and the weights for the old one are recalled | Judging each set-up by itself. | Each memo names the launch that made the one before it. |
| The binary is rebuilt while the job runs | The file's time differs on nodes that have their own copies, and the model may be in a shared library. | The build IDs of all that is loaded, or a sum of its code if it has none. |

The price of the first rule is that a script's second and later programs always compute.
