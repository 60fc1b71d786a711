# Files from the application

**Problem.** A model that writes its own restart files should pay for that write to tmpfs and at most 10% more. A rank
that dies must not leave gigabytes in `/dev/shm`.

Times are ms, from `BenchmarkFiles`, three runs' medians on a shared 32-core AMD EPYC VM.

| Files | Writing them | The checkpoint call |
|---|---|---|
| 1 of 256 MiB | 157-209 | 0.7-1.0 |
| 64 of 1 MiB | 38-49 | 0.9-1.1 |
| 1 of 1 MiB | 0.6-1.0 | 0.4-0.5 |

The call has a fixed cost, so the 10% does not hold for small files. Those figures include a round trip to the agent. Without it
([offers.md](offers.md)), a directory, a table and a message add 0.25 ms to a write of 64 KiB that takes 0.11-0.16.

**The agent reads the files.** For the rank to do so would add 84-90 for 256 MiB, as measured for `pread` from shared
memory, and freeing the pages more. So the call only lists the directory, renames it and passes its descriptor. After the
rename a stale path reaches nothing. A descriptor left open still does, so the agent compares size and modification time
after every read, and voids the snapshot on a change. On a kernel with coarse timestamps that can miss an overwrite in the
same tick as the last write before the call.

**Every file in the directory is saved**, not just the names that were asked for, since I/O libraries write others beside
them. A link is an error: following it or dropping it would each surprise someone at the restart.

**A directory lives while someone holds its `flock`.** The rank locks it when it makes it, and the lock travels to the
agent with the descriptor. Agents delete unlocked ones at start, after each snapshot and when a rank leaves. That one rule
covers a dead rank, a dead agent and a message lost between them. PIDs in names would fail on reuse and in namespaces. A
rank that is skipped deletes its own files, or a frozen agent would let them pile up.

**Limit.** Until the agent has read them, files are in memory twice, and the copy on tmpfs is outside the agent's cap.
