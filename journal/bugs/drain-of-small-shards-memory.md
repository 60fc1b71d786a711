# drain-of-small-shards-memory

Script: `test/privileged/stalls/drain-of-small-shards-memory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** An agent takes 545 MiB to drain 4 MiB of 256 ranks from its disk, where 385 are allowed.

**Cause,** by the finder's reading. A drain lines chunks up by their own length, but each takes a 2 MiB room (internal/node/tasks/drain.go:180, 194).

**Fix.** None has been tried yet, and the script is expected to fail.
