# A store that took over 30 s to sync a bundle never got a checkpoint

**Found by** a model that tested the core (`slow-sync-never-drains`, with `cachingfs.c`). It takes one lasting condition, and no error.

**How it showed.** The store took a bundle's bytes at once and needed 40 s for the sync. The leader ended each drain for making "no progress". The sync then succeeded, the file
was thrown away, and the next try fared the same. After four tries of each bundle nothing was durable, and status said "the store fails". With 20 s it was durable at the first try.

**Promise.** 13, with a slow store: `drain --wait` and `kedge run` can never succeed, so all work goes with the allocation. Status does warn.
timing.go says of its durations that "a wrong one costs time".

**Cause.** coordinator/tasks.go, `watchTask`: the sync may take `TaskStall` (30 s) plus as long as the writing did. That limit never grows from one try to the next, and
`directory.write` discards a file whose task was cancelled during the sync. A store that honours O_DIRECT writes slowly enough to earn the time. One that buffers such
writes does not, and nor does a small bundle on a very busy store. The store log's own writes are allowed 2 min.

**Fix.** A drain that has begun to write may also stand still for as long as that bundle's earlier tries did together, so the limit doubles with each. The first try, and one that writes nothing, end as soon as before.

**Tests.** The script, and `TestOnlyADrainThatHasWrittenAndThenStalledGetsLongerTheNextTime`. Both failed before.

**Cost.** If a bundle's drain hangs twice in the middle, the second hang is found after 60 s instead of 30 s.

**Not changed.** On such a store each bundle is still written at least twice, and a new leader starts again from 30 s. While the job saves on, a drain that stands still for `--attempt-deadline` still gives way to a newer checkpoint, but [that limit now grows too](slow-sync-pins-oust-each-other.md).

**0.3.0** does the same.
