# corruption-before-hash

Script: `test/privileged/bindings/corruption-before-hash.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A rank's stray write, after its call has returned, lands in the snapshot's buffer. The restore succeeds with wrong bytes. The script aims the write, and pauses the agent.

**Cause.** The rank kept every buffer mapped writable, and only the agent hashes. Until it has, a wild pointer can change the snapshot.

**Fix.** Buffers, and the side buffers of a table, are mapped read-only. Every write asks `kdg_writable` for its place, and whoever lets go of the copier's lock makes the buffers read-only again.
A save by value is one call, so its buffer stays writable until its loop ends. A stray write now kills the rank at the faulty instruction. Under `cow` and `deferred`, a chunk is writable after the call only while the rank copies it.

| Way | Verdict |
|---|---|
| Hash in the rank | It adds a hash to each pause, changes the protocol, and misses a field's end that is written after its chunk. Not built. |
| Write through the buffer's descriptor | `ulimit -f` would apply, and each buffer would keep a descriptor. Not built. |
| Make the whole buffer writable for the whole snapshot | It leaves `cow` and `deferred` open for as long as their copy takes. Not built. |
| Make chunks writable as they are needed | Chosen. |

**Cost,** by reasoning: two `mprotect` calls for a plain copy, each of which visits the buffer's page table, and two for each chunk that the rank copies after a call.
On a busy machine with small pages, eight alternating runs of plain copies of 512 MiB mostly took 26 to 45 ms of the thread's time, before and after.
Two of the new runs had a stretch of calls at 70 to 90 ms, and 0.5.0 only single ones. They had no more page faults where those were counted, and the cause was not found.

**Elsewhere.** The buffers of a restore are never writable now. The table's header, entries and states stay writable while a snapshot is open, since both sides write there. They hold none of the state's bytes.
