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
