# A diskless spare that is full cannot restore

Script: `full-spare-cannot-restore`, and `full-spare-beside-store`. A model that tested the core under load and faults found it.

**How it shows.** A diskless spare is the only partner of four nodes, with the `--memory` that a node with one partner needs. One of the four dies, and its rank's restore on the spare fails with `KEDGE_ENOROOM`.
The leader then gives up copies that the store has, so the next launch works. While the store is down it has none to give up, and every launch fails. Nothing is lost.

**Cause.** Partners' copies may fill the cap, and a restore needs a buffer beside the copy that it reads.

**An attempt that was undone.** An idle diskless node took a copy only if that left room for a buffer of the same size. With the store up, the first launch then worked. With the store down, the job's
last checkpoint no longer fitted, so saving stopped sooner. That breaks the same promise, and with one fault fewer.

**What would fix it.** The restore would have to turn the copy into the rank's buffer chunk by chunk, and serve it to other readers from there. The other ways go past the cap, or give up a saved checkpoint's second domain.

**Fix.** The attempt above was right after all: a skip is reported and loses nothing saved, while a failed restore stops the job. So the copies in a node's memory always leave room for the buffers of the largest of them.
The rule does not ask whether the node is a spare, since any node may be given other ranks. The script now accepts a skip for room while the store is down, and demands the newest saved step from the first launch.
The leader could name the job's largest node instead, but its order might come after the first copy. It now [does so as well](full-spare-lacks-room.md), for a node that is larger than all whose copies the spare has.

**`full-spare-beside-store` on a slow disk.** It skipped step 3 for an ordinary user on a busy host, and did so in both runs with 100 and 400 ms added to each fsync. Kedge was right. Step 2 was not durable yet, so it had to stay, and the two steps and a restore need 18 MiB where the spare has 17. The script had counted on a drain that ends between two calls. It now waits for that drain, and passes with both delays.
