# "Durable" has to be true now

In 0.3.0, `Durable` meant that the store log had once listed a checkpoint, and everything else read it as "the store has it". What the
leader had learnt to the contrary lived in its memory, or was thrown away. Seven scripts got a wrong "durable" from that, or lost the
nodes' good copies.

## The design

**Evidence is logged.** A checkpoint has a list of the bundles whose files were found missing or damaged, in the catalog and in the store
log. Only a rewrite, or a check of that very file in the store, takes one off it. A node's record or copy makes a lost checkpoint
readable again, but says nothing of the store, so the leader then lists the directory.

**One predicate.** `catalog.Secure` is durable, not lost, and with nothing known against it. Listings, the ranks' outcomes, retention,
`kedge clean` and `kedge drain --wait` all use it. A checkpoint that is durable but not secure is listed as saved, keeps its copies
on the nodes, and is written again before any drain goes on.

**Looks.** The leader lists a checkpoint's files before it writes the manifest, as soon as it adopts a half-drained one, and for the
newest and every pin in `kedge drain --wait`. A listing finds a purge or a lost mount. It does not find rot, for which there is `kedge verify`.

## Options that were dropped

- Clearing `Durable`, and draining the checkpoint again. Its directory would count as unfinished, and a later epoch could delete what is left of it.
- Marking a bad bundle as not in the store. A restore can mix the good chunks of two damaged copies, so the file must stay a source.
- Logging a missing manifest in a field of its own. Every epoch reads the manifests anyway, so the log only says "lost" meanwhile.

## Cost

Up to 64 listings for each drain, and as many for the newest checkpoint and each pin in `kedge drain --wait`, which therefore waits while
the store is down. `DurableEntry.bad` is a new field.

## A mistake on the way

A bundle that is bad in the store and on no node makes its checkpoint not whole. At first that could end a restore as unreachable, a moment before
the reader reported the damage itself, which ends it as lost. Only the second error tells programs to try again, so the leader now waits for the reader.
