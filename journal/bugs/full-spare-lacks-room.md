# A full spare had no room for a larger node's ranks

Script: `test/privileged/copies/full-spare-lacks-room.sh`. [An earlier fix](full-spare-cannot-restore.md) had left it, and a model showed it on the real programs.

**How it showed.** During an outage, a diskless spare filled 34 of its 36 MiB with the copies of nodes of 2 MB. A node of 12 MB died, and its restore on the spare failed with `KEDGE_ENOROOM`.

**Cause.** Copies left room only for the largest of themselves.

**Fix.** The leader tells each diskless node that has no ranks the size of the last checkpoint's largest bundle, and its copies leave room for that too. That order comes only after the first save, so the old rule stays beside it. A spare with less than twice that memory keeps no such room, since it could hold little else.

**Cost.** In an uneven job, such a spare takes fewer copies.
