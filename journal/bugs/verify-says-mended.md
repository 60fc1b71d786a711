# verify-says-mended

Script: `core/verify-says-mended`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong. Rank: 2. (BUGS.md's lead "`kedge verify` may say "mended" if the damaged node dies meanwhile".)
- Promise: O7, S16, O2.
- For users: if a node restarts while `kedge verify` waits for its damaged copy to be mended, the command says "mended" and exits with 0, though the file is as damaged as before.
- How it showed: a chunk was damaged on a node that had no room for the mended file, which only holds the window open. The node restarted. Verify printed "was damaged, and is mended"; the file's checksum was unchanged, and the new agent lists it as good.
- Cause: internal/control/coordinator/verify.go:128 takes "no longer in `c.damaged`" for mended. copies.go:87 (`removeCopies`) and repair.go:119 delete that entry when the node goes down, or when nothing could mend it.
- Fix: set `Mended` only from a mending task's success (repair.go:106), or report "gone" if the copy was dropped. Check again a copy whose node has come back.
