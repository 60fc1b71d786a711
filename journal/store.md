# The shared store and its stand-in

**Problem.** Every claim about drains rests on the stand-in's rate being right, and every fence on an exclusive create.

`go test ./internal/store -run - -bench . -benchtime 1x -count 3` moves 512 MiB. MB/s over loopback on a shared 32-core
AMD EPYC VM, load average 2 to 3; the first version ran twice, and only its first read was cold.

| Case | First version | Now |
|---|---|---|
| Directory, one writer | 1,490-1,555 | 1,138-1,246 (same code) |
| Directory, one cold reader | 344 | 1,051-1,280 |
| Server with no limit, one writer; one reader | 334-339; 223 | 447-486; 481-525 |
| Server at 400 MB/s, one writer; one reader | 319-354; 187 | 386-398; 345-392 |
| The same, 32 writers; 32 readers | 383-394; 380 | 379-392; 399 |
| The same, 256 writers; 256 readers (4 times the knee: 200 expected) | 183-198; 232 | 184-191; 226-229 |

The first version read through the page cache, and fed uploads through a pipe in 32 KiB writes. Large reads now use
`O_DIRECT`, as writes do. That gives up warm reads at 8 GB/s, which a restore on new nodes never gets. The 256 readers
beat 200 because they start and end at different times.

**The budget is a booked-until time, not a token bucket.** A bucket deep enough to absorb late timers hands an idle
store a burst, which flatters short benchmarks. Here running transfers may catch up 50 ms, and an idle store saves nothing.
The first 64 KiB of any transfer is charged but skips the queue, so leases do not wait behind bundles. The fall past the
knee, sqrt(knee / transfers), is a model: it was not fitted to a real file system.

**Exclusive create is `link(2)`** of a synced temporary file. `O_EXCL` would show a half-written log entry, and not all
shared file systems have `RENAME_NOREPLACE`. The loser syncs the directory too, since it acts on the winner's file.

**A vanished directory is an outage.** Once a process has seen the root, its absence is an error. As an empty store it
would say "no checkpoint" and hand out log numbers again. An empty mount point that is itself the root cannot be told apart.

**Stripes are ordered by their directories,** not by the URL, so a restart on other ports keeps every key with its file.

**One key, no certificate authority.** All agents are one principal, so a peer only proves that it holds the key. Host
names and clocks play no part. A handshake takes 0.9 ms for both ends together (`go test ./internal/creds -bench .`).
