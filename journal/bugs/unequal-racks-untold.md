# A job on unequal racks saved through the store, with a status of OK

**How it showed.** A model that tested diskless nodes as a user gave one rack four nodes and the other one, each with 2.65 states free. The first call was skipped, and every later one took a whole drain.
Only an event said so, and it advised raising `--disk`.

**Cause.** The note of `kedge run` and `kedge status` came from the leader's arithmetic, which assumes that a node takes as many copies as it sends. The older rule, which turns to the store after partners refuse, had no note.

**Fix.** The note now covers that rule too. It comes after the first call and not before, because the room of a partner depends on spares, hedges and the ratio. The script is `test/privileged/diskless/unequal-racks.sh`.
