# A restore does not fall back from a holder that it cannot reach

Script: `history/unreachable-holder`. A model that checked recorded histories found it. **It is open**, and no fix has been tried.

**How it showed.** A checkpoint's owner died, and its partner's data port was cut off while its control link worked. Every restore chose that checkpoint and failed, though an older one was whole in the store.

**Cause.** The leader counts a copy as within reach if its node has a session, and remembers nothing of a round that failed.

**What to try.** Let the next choice leave out a bundle that no reader could get for the restore wait. Slow disks no longer fail restores, so this can no longer turn one into a fall back.
