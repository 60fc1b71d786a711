# Memory that no rank is waiting for

## Problem
An agent gave back idle buffers and open snapshots as a job neared its memory limit. Two other things pinned buffers, and each got a rank killed in a script:
[the prefetch after a probe](bugs/probe-gets-rank-killed.md), and [reading ahead](bugs/read-ahead-gets-rank-killed.md) for ranks that have yet to start.

## The rule
The pool's watch calls `YieldMemory` when only pinned buffers are left. That now cancels all reading ahead, and every prefetch or window whose rank has had the answer to its probe and has asked for no bytes.
The rank stays in its round, and keeps the shard's list of regions. Its first request for bytes starts the prefetch again, so the leader sees nothing of this.

A rank that has begun to copy keeps its buffer. It has that mapped, and would die if the pages went.

## What was not built
- To fetch only when the rank asks would end the overlap of a model's set-up with its restore, for every job.
- To look for a shortage as each chunk arrives is what reading ahead did. It fails when no chunk arrives. It stays as the earlier warning, since it goes by `Squeezed`.

## Cost
These are reasoned, not measured. A shard that was given up is read twice. A job that stays within the last margin of its limit after its probe now waits for room, as one that had not probed does.
The buffer goes at the watch's next look, about 10 ms after the pin.
