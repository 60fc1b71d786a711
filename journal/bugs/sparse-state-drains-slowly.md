# A state that packs very well drains slowly

A model found it. The tree has no script for it. Its trial compares two durations, which a busy machine upsets.

**How it shows.** 1 GiB that is 99% zeros took 9.2 to 10 s to drain into an idle, fast store, against 0.35 to 0.64 s for noise. A node of 40 GB would take 9 minutes. Nothing is lost.

**Cause.** By reading, the drain paces its rounds by packed bytes, but counts each chunk as at least a quarter of its size. So a round takes about 32 chunks, and the pause between rounds grows to 1 s.

**Fix.** None has been tried yet. This one is proposed. When the store has nothing to do, run the next round at once.
