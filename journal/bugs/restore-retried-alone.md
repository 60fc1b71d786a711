# restore-retried-alone

Script: `libraries/restore-retried-alone`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: hang. Rank: 2. (A lead of BUGS.md.)
- Promise: C2, C5, C15, P0.
- For users: a substituted output fails the restore on its own rank only, and if that rank tries again it waits for ever.
- How it showed: rank 0 got KEDGE_EMISMATCH and the other rank KEDGE_OK. Rank 0's second kedge_restore had not returned after 40 s, with --attempt-deadline 3s. That needs a retrying rank on every node, as with one node or an output for each rank; otherwise each try takes the whole deadline and gives KEDGE_ETIMEOUT (seen with two nodes).
- Cause: outputs are rewound after the ranks have agreed on success (client/c/restore.c:237). The leader counts all of a node's ranks as in a round if one is (internal/control/coordinator/restore.go:89), and so never starts its clock (:228).
- Fix: check outputs before RESTORED, so that all ranks fail together. Have nodes report the round's real members.
