# A later notice forgot what was left on the disks

Script: `test/privileged/launch/later-notice-erases-left.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `--same-nodes` left step 3 on disks. The next allocation dies, and a third, elsewhere, goes back to step 1 with no word and status 0.

**Cause,** by the finder's reading. internal/launch/poster.go:55: only a last post has `Left`.

**Fix.** Every notice carries that checkpoint, until one as new is durable.

**Cost.** None.
