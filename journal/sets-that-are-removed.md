# A watched program that removes its last set

Hard links have since replaced this; see one-notion-of-a-set.md.

## The problem
With the race detector on two loaded cores, a script that wrote a set every 0.3 s and removed the one before was not saved in 130 s.
Finding that one set was gone took 0.2 to 3 s, as each try began with a look through `/proc`. Every set was tried, newest first, so
the rounds grew from 3 sets to 7, 18 and 60. The copy ahead of proof came after a round, and chose a set that had been the newest before it.
Sets heard of during a round were also logged as unproven, with no reason.

## The choice
One question now finds all the sets that are gone. The copy ahead takes the set that awaits proof now, opens its files before
anything else, and is saved before a newer set may displace it. Processes are counted before a report only with `--watch-regular`,
which alone uses the count.

Opening or linking each file as it appears would be sooner, and was not built. A descriptor serves only the writer's node, while
all nodes read a shared file. Either keeps the space that the program meant to free, and keeps a part of a set that it gave up.
So a set is still lost if it is removed before the order to copy it arrives: 0.15 s after its last write, or the end of a save in progress.
