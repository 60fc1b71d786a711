# verify-mended-node-died

Script: `tools/verify-mended-node-died`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong. Rank: 2 (a rotten copy, and then a node's death). It was a lead in BUGS.md.
- Promise: O7, S16.
- For users: if a node dies or reconnects while its damaged copy is being mended, `kedge verify` says "was damaged, and is mended" and exits 0, with the file still bad.
- How it showed: a saved checkpoint that is not in the store; one byte of a node's copy flipped; the node killed as its check fails. It races with the mend, so a pass proves less than a failure.
- Cause: internal/control/coordinator/verify.go `stepVerification` takes the absence of an entry in `c.damaged` for a mend. copies.go `removeCopies` and repair.go `mend` also delete the entry when the node goes down.
- Fix: set `Mended` only when a fetch or a rewrite for that place has succeeded.
