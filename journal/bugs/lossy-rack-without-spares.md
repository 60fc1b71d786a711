# A lossy rack that no spares could replace stopped the saves

Script: `test/privileged/stalls/lossy-rack-without-spares.sh`. A model saw it on the real programs, and another made it repeat.

**How it showed.** With 8 MB a rank, and one of four racks losing a third of its packets, nothing was saved in four minutes. The store was well.

**Cause.** A checkpoint goes through the store once its copies have stood still for half of `--attempt-deadline`. These trickled, so that never came. The store raced the copies only if fewer than two domains were sound.

**Fix.** It also races them once a call has waited that long for a node that loses packets. That goes by the node's own paths too, so it covers a loss on all racks, for which nobody is blamed. If the copies win, the checkpoint is saved by them.

**Other ways.** [Options on the sockets](../sick-racks-under-test.md) had failed. To race at once would start a drain for every call at a loss of 5%, where copies keep their pace.

**Cost.** Each such save takes that wait and a drain. If the store is behind the same bad link, nothing is gained, and only spares help.
