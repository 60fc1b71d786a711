# A checkpoint was left on the disks with no word in the store

Script: `test/privileged/launch/last-notice-tried-once.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The bucket refuses the last notice for 2 s. On other nodes, a `--same-nodes` job goes back a checkpoint, and neither its log, `events` nor `list` says that one was lost.

**Cause,** by the finder's reading. launch/poster.go:47-57, 84-89.

**Fix.** `--same-nodes` leaves a checkpoint only once the store has the notice that says so, and otherwise drains it. Any last notice is tried again for 5 s.

**Cost.** One more write of the notice.
