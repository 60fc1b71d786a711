# corruption-before-hash

Script: `test/privileged/bindings/corruption-before-hash.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A rank's stray write, after its call has returned, lands in the snapshot's buffer. The restore succeeds with wrong bytes. The script aims the write, and pauses the agent.

**Cause,** by the finder's reading. client/c/snapshot/buffers.c:24 leaves the buffer writable, and only the agent hashes.

**Fix.** None has been tried yet, and the script is expected to fail.
