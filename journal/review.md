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
