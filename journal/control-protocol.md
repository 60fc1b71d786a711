# Whole state in every message, and a leader that does no I/O

## Problem
A leader can die between any two steps of a save, a drain or a restore, and 10,000 nodes must then carry on with
the next one. Each kind of message that can be lost needs its own retry, and each retry its own test.

## Options
1. **Calls for each step** (begin, sealed, replicated, commit, drain this). The obvious design. A new leader has to ask
   every node what was in flight, which is a second protocol that runs only after a failure. Not built.
2. **Whole state both ways.** A node sends one `Report` with all it holds and does; the leader sends one `Orders` with
   all it wants. Either side may drop any message in favour of a later one. Taking over is the same code as running.
   The cost is size: a report is about 700 bytes, not 50. Chosen.

## What followed from it
- **Copies are counted from the holders' own reports**, never from the owner's word. We first meant to let the owner
  say "my partner has it". On paper that commits with one copy: a deposed leader tells the partner to drop an attempt
  that it gave up, while the new leader believes the owner. A node talks to one leader at a time, so its own word is safe.
- **A node gets no orders until an entry logged after it connected has committed.** Without that, a restarted node,
  which has forgotten the term, could obey a deposed leader and drop a committed bundle as unknown.
- **Repair needs no log entry.** Who holds what is rebuilt from reports.
- **Bundles are not tied to nodes.** An attempt commits when its bundles cover every rank exactly once, so a rank that
  opens late makes a second bundle and the agent never has to know how many ranks it will get.

## Deciding before committing
The coordinator applies each entry to its own copy of the catalog at once, and its driver holds back that step's orders,
answers and store writes until Raft has committed the step's entries. The alternative, propose and wait to see it
applied, puts a "proposed" state into every attempt, drain and command. As it is, the coordinator is straight-line code
with no clock, socket or goroutine, and the simulation runs it unchanged.

## Which run is newer: a wrong guess
A run that was cut off before its first answer must not fence its replacement when it returns. We ordered runs by the age
that agents report. That refused about one relaunch in eight after the leader's own node died: the dead run's report waited
out the election, so it looked 0.9 s younger than it was, and younger than its replacement. Any delay errs in that
direction. Ages now decide only between two runs that are both alive and well; a living run always beats a broken one.

## Hedged copies must go
We first left a hedge's extra copy until its checkpoint was collected, since dropping copies is where data gets lost. On 16
overloaded machines nearly every save was hedged. One node held eight bundles of the first checkpoint, so the second did not
fit on its disk, so nothing was ever collected: the job never saved again. Surplus copies are now dropped. Choosing afresh which
to keep is unsafe, because two choices can cross in flight and drop both. The record fixes the ones that stay.

## The leader's time at 10,000 nodes
A save took 0.83-1.26 s from its last report, and the leader 15 core-seconds. A profile gave 38% to the garbage collector, mostly for the
sessions' stacks: agents collect at 25% growth to spare the ranks' memory. A trace of the steps showed the leader resting for as long as its
last step, 190 ms, right after the commit. It also rebuilt every node's orders for each of a save's three reports, and found them unchanged.

| Three runs each, idle 32-core VM | Last report to saved | Core-seconds | Peak memory |
|---|---|---|---|
| Before | 0.83-1.26 s | 14.7-15.1 | 976 MB |
| Collect at 100% when leading over 1,000 nodes; no rest while ranks wait | 0.68-0.92 s | 7.9-8.7 | 1,343 MB |
| No orders rebuilt in mid-save; no lock on the leeway | 0.43-0.61 s | 5.5-6.0 | 1,352 MB |

The host was short of processors in some runs of the first two rows. One such run of the last code took up to 1.32 s.
