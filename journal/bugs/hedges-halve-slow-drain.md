# Hedges halved the drain to a store that had slowed

A model found it when the scripts lost their five tries. `slow-after-outage-overruns.sh` had called it a failed set-up: "this machine took longer".

**How it showed.** A store came back from an outage ten times slower. In about a third of the runs the job's last drain got 160 kB/s of the store's 300, and missed its deadline. Release 0.4.0 does the same.

**Cause.** If one bundle had been written before the outage, its rate counted as the usual one. Every later stream lagged behind that, so each got a hedge, and every byte was written twice.

**Fix.** A stream must also lag behind the fastest of the streams beside it: those of other nodes that still run, and those that have ended since it began. One that is alone is judged as before.

| Tried or considered | Result |
|---|---|
| Forget the usual rate at each new drain | A checkpoint of one bundle would never be hedged. |
| Compare only with streams that still run | Two sick nodes at the end of a drain would excuse each other. |
| Leave out streams that have reported no bytes yet | 4 of 12 runs still halved, since on a slow store all the streams are silent at first. |
| Count those as slow | None of 7 halved. |

**Tests.** `TestASlowStreamIsHedgedUnlessTheStoreItselfHasSlowed`.

**The script** also depended on the machine's speed: it needed the outage within 20 s of the start, and then had 0 to 13 s to spare. It now measures the stop in the slow store's bytes.

## The fix was not whole

That script gave the job a fast store for its last drain, and so could no longer see this bug. With the slow store kept, 5 of 6 runs missed the deadline, at 159 to 213 kB/s of the 300. A log of each hedge showed two causes:

- After the outage both nodes had failed lately, so one of them got both bundles. No other node's stream ran beside them, and they were judged by the old rate.
- A hedge that had just begun seemed to move 10 MB/s while it filled its socket, and so the other bundle got one too.

A failed write now makes the leader forget the rates, so nothing is hedged until a bundle has been written again. Believing no young stream was considered, but leaves the first cause.
A young stream can still cause a hedge if the store slows with no failure.

The same runs showed another bug. The outage's error stood until a whole bundle had been written, for three minutes. At the deadline, `kedge run` took it for a failing store, and left a drain that was getting on.
To clear it at the first byte would hide a full store, where bytes move too. It now ends when a try has moved for 10 s more than twice as long as any that failed.

The script keeps the store slow to the end, and allows the last drain a tenth more bytes than the checkpoint has. `TestNoStreamIsHedgedForARateFromBeforeAnOutage` and `TestAWritesErrorEndsOnceAnotherTryHasLongOutlastedIt` fail without the fixes.
That was checked again when [the script was deleted](stall-multiplies-drain.md). No test now counts the bytes that a real slow store takes.
