# A node was called sick for its diskless partner's late call

Script: `test/privileged/stalls/late-partner-blames-node.sh`. A model saw it by reading, and another repeated it.

**How it showed.** One rank of six came 7 s late to each call. Its node was called sick, and so was the one that sends it copies.

**Cause.** A diskless node takes a copy only after its own snapshot, and the sender's time included that wait.

**Fix.** The time from a node's own seal to its diskless partner's no longer counts against it. Two partners that are both late are still both blamed.

**Test.** The script, which failed before the fix.

**Cost.** The leader keeps one more time for each node in an open call.
