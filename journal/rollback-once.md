# A rollback takes effect once, and as a whole

In 0.3.0 a rollback was a sequence: commit a copy of the old record, have two nodes keep it, log the gap that passes the newer
checkpoints over, wait for a turn in the drain's queue, write the manifest, and log that. The command was sent again whenever its
connection broke. Fourteen scripts showed what happens when the sequence is cut or repeated.

## The design

**The gap is the rollback.** Every rollback now has a gap, even an empty one, and the gap carries the command's random nonce. A gap
already travels wherever its effect does: in records, in the notices on the nodes, and in the store log. So whoever knows that the job
went back also knows which command did it, and `Catalog.Decide` answers a second try with the first one's ID. A reset's nonce is
in the log entry that has the reset.

**A durable source is rolled back through the store.** The copy needs only a manifest, so no node keeps its record, and the manifest
is written at once, beside the drain. One log entry then has the gap, the listing and the new floor. If the epoch ends first, the next
finds either the manifest or nothing.

**No restore chooses while a rollback is unsaved.** That wait has no limit, so a rollback whose bytes go out of reach is taken back,
and a later rollback replaces an unsaved one. The command then fails, and says so.

**A rollback is no new work.** Retention keeps its copy, but does not count it.

## Options that were dropped

- A separate list of finished commands in the store log. During a store outage, a rollback to a checkpoint that only the nodes have
  takes effect before the log hears of it. The list would have needed its own way through the nodes, or the job would have had to wait.
- A nonce made for each call to the leader. The command line repeats a command on the store alone when the leader has gone, so the
  nonce has to be older than both tries.
- Lowering the floor to the source. If the source is not durable, another allocation would restore something older still, unasked.

## Cost

After a rollback to a durable checkpoint, the job stands still for as long as the store is down. Before, it could go on from the nodes.
The store holds up to one more checkpoint, until the job has gone on. `Gap.command` and `Ledger.resets` are new fields.
