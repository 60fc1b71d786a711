# A state that packs very well drains slowly

A model found it. Script: `test/measure/sparse-state-drains-slowly.sh`. It compares two durations, so the CI does not run it.

**How it shows.** 1 GiB that is 99% zeros took 9.2 to 10 s to drain into an idle, fast store, against 0.35 to 0.64 s for noise. A node of 40 GB would take 9 minutes. Nothing is lost.

**Cause.** The drain paced its rounds by packed bytes, but counted each chunk as at least a quarter of its size. So a round took about 32 chunks, and the pause between rounds grew to 1 s.

**Fix.** The pace now counts what the store has taken as the rounds do: as at least a quarter of the raw bytes. It already did so until a file had its first piece. In single runs on a busy machine, the sparse drain went from 10.0 s to 0.15 s, and noise took 1.5 s with both builds.

The first proposal was to run a round at once whenever the store is idle. That would take a full node's drain off the beat. A state that packs less than four times is paced as before.

**Cost.** On a full node, such a drain takes the same processor time from the ranks in a shorter while.
