# An allocation had all of a checkpoint's data and no record of it

Script: `data-without-records`. A model that tested the core under load and faults found it, from an earlier tester's lead.

**How it showed.** A job ran on 20 nodes, and the next allocation got four of them, which held every bundle of the newest saved checkpoint. It resumed
from an older one, and said nothing.

**Cause.** Only sixteen keepers get a commit record, since a record for every holder costs the square of the cluster's size. They were chosen with no regard to the data.

**Fix.** Whoever holds a checkpoint's first bundle keeps its record too. An allocation that has every bundle has that one. Writing each saved record to the
store was the other way, but it would cost a synced write for each checkpoint, and fail in an outage.

**Test.** The script.

**Cost.** Two or three more copies of each record. A save does not wait for them, so an allocation that ends within moments of one may leave the record with the keepers alone.
