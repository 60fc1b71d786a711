# A diskless spare that is full cannot restore

Script: `full-spare-cannot-restore`, also with `STORE=up`. It **is open**. A model that tested the core under load and faults found it.

**How it shows.** A diskless spare is the only partner of four nodes, with the `--memory` that a node with one partner needs. One of the four dies, and its rank's restore on the spare fails with `KEDGE_ENOROOM`.
The leader then gives up copies that the store has, so the next launch works. While the store is down it has none to give up, and every launch fails. Nothing is lost.

**Cause.** Partners' copies may fill the cap, and a restore needs a buffer beside the copy that it reads.

**An attempt that was undone.** An idle diskless node took a copy only if that left room for a buffer of the same size. With the store up, the first launch then worked. With the store down, the job's
last checkpoint no longer fitted, so saving stopped sooner. That breaks the same promise, and with one fault fewer.

**What would fix it.** The restore would have to turn the copy into the rank's buffer chunk by chunk, and serve it to other readers from there. The other ways go past the cap, or give up a saved checkpoint's second domain.
