# A VeloC program with three names had no version left that all had

Script: veloc-three-names. A model that tested the clients and connectors found it.

**How it showed.** A program wrote `ocean`, `ice` and `air` at each step, and restarted from the newest version that all had. After a crash between the second and third calls, no launch could restart.

**Cause.** Each call is a checkpoint, and retention counts checkpoints. The last two both had version 50 of `ocean`, and the last of version 40 was deleted.

**Fix.** The label says which versions a checkpoint carries. For each name that lags in the newest checkpoint, the leader keeps the newest one in which both had that version, which ends the round before.
It does the same for the newest in the store, and drains the end of a round before a checkpoint that needs it. That holds for any number of names, any `--keep`, and names that are written at different intervals.

| Rejected | Why |
|---|---|
| Count the calls of one step as one checkpoint. | The nodes would hold a copy of everything for each name, and a slow store might still get no whole round. |
| Carry each name's last two versions. | It doubles every checkpoint. |
| Honour `max_versions`. | VeloC's default keeps every version. |

**Tests.** The script, which failed before, and `TestTheLastWholeRoundIsKept`, which checks both tiers under random drains.

**Cost.** One more checkpoint is kept for each version that lags, and may need a drain of its own. A name that is no longer written keeps its last round for good.
Names beyond about 800 bytes of label, and checkpoints of 0.3.0, are not seen.
