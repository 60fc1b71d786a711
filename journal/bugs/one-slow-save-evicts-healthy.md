# One slow save on thin links made a healthy node sick

A model saw the fault scenario `grey-all-thin` fail once in 19 runs, with a relaunch for a network that was slow for all. Its logs were lost, so a failed scenario now prints an excerpt of them.

**The search.** The first guesses were the rules for loss, and a session that ends as the queues fill. A build that logs each node's scores ruled those out in 104 runs: no path scored over 1 of 8, and no node was down.
But nine of those runs brought one node to two counts of lateness, where three make it sick. In each that was read it was the node that shares its partner's link and also takes copies, in the first save after the links turned thin.
In those and 180 shortened runs, that save took it up to 12.9 s, and the others 2 s. At about 13 s the verdict comes. The failure itself did not repeat, so that this was its cause is an inference.

**Cause.** While later calls are skipped, the open save counted against its laggard every 5 s, however long the others had needed, and once more at its commit. So one save could be "3 checkpoints in a row" by passing its limit by 5 s.

**Fix.** A save counts again only after a further delay that would itself be late: 5 s and three times the others' median. In the scenario, the verdict would now take 19 s.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Count each save once. | In a backlog the others' times include their wait for the laggard, so it is forgiven at the second save. A node with a thin link would never be blamed. |
| And time each node from the end of its last save. | The healthy node took 7.6, 7.7, 4.6 and 7.6 s in one run, against a limit of 6.6. |

**Test.** `TestOneSaveMakesANodeSickOnlyIfItTakesFarLongerThanTheOthers`, which failed before the fix.

**Cost.** Where saves take long, a node must take six times as long as the others, and not three, to be called sick for a single save.
