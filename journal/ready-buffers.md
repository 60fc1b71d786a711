# No call copies into new pages

**Problem.** A call during an unfinished save got a new buffer, and faulted its pages in while it copied. That took 13 to 100 copies, and 8.5 s on 1,000 nodes.
A diskless job also lost up to 29 s before its first checkpoint, while eight threads touched 8 states.

| Option | Why not |
|---|---|
| A second buffer always | Twice the state, for a case that a job with a sensible interval never meets |
| Skip at once | A program that checkpoints soon after it protects its state, or whose state has grown, would lose a checkpoint that it used to get |
| **Wait up to 0.4 s for the pages, and otherwise skip** | Chosen. That is within `max_stall`, and the buffer is ready for the next call |

Only buffers that have their pages are offered. A `KEDGE_REQUIRED` call waits for them. In `cow` and `deferred` the agent does the copying, so those calls do not wait.

Pages are touched on every core at once, so the job is held up for one core's share. A diskless node stocks private memory, which gets huge pages
with no collapse, and half as much, since copies are compressed. With 312 MB a rank on a 32-core VM the start cost 0.3 to 0.4 s where the host had
the pages at hand, and 6.3 s against 16.8 where it had not. That is the floor: a page must be faulted in once. Left to the saves, it made the third cost 3 s more.

## After the call
"The agent does the copying" was only half true. A `cow` rank that writes to a chunk before the agent has copied it does that copy itself, and so does `kedge_before_write`.
With a new buffer, that was the same hundredfold cost as before, moved from the call to the next step.

| Option | Why not |
|---|---|
| Wait for the pages in the call, as `copy` does | These modes exist for their pause of under 1 ms. It would also skip checkpoints that cost nothing, where the program only reads its state for a while, or waits, or ends. |
| **Count the rank's time on new pages against what is left of `max_stall`, and void the snapshot after that** | Chosen. It skips only where the promise would break. |

`kedge_wait` with a real timeout, `kedge_unprotect`, `kedge_close` and an exit are no pauses, so they finish the copy however long it takes.

An independent review showed four faults in the first form of this, each with a test. The helper's background copy used up the limit while nobody was paused, and so did
`kedge_unprotect`, which skipped a last checkpoint. A call could wait once for the last snapshot's pages and once for its own buffer, and took 1.04 s. And in 3 voids of 30 on a bound
core, the closed userfaultfd lived on in the helper's `poll`, so the new one was refused and `cow` was off for good. That one snapshot is now a copy, and the next call tries again.
A call that follows a `KEDGE_REQUIRED` one still finishes that snapshot with no limit.

# Siblings and NUMA domains

An idle sibling of a rank's thread is no free core. If every physical core has a rank, the node is full, and the agent keeps the beat on the idle siblings,
where it slows a rank least. A rank's buffer is bound to its domain with `mbind`, which holds for a memfd whichever process touches it first.
Workers take their own domain's chunks first, and others' only when those run out, so uneven shards still end together. In an emulated guest with four domains and Linux 6.1, all of
each buffer's pages were in its rank's domain, against 29% before. No real machine with several domains or with siblings was at hand. So the choice
of cores and the queues are tested on made-up topologies, and no gain in speed was measured.
