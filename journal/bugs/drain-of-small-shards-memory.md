# A drain of many small shards took 2 MiB for each at once

Script: `test/privileged/stalls/drain-of-small-shards-memory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** An agent takes 545 MiB to drain 4 MiB of 256 ranks from its disk, where 385 are allowed.

**Cause,** by the finder's reading. A drain lines chunks up by their own length, but each takes a 2 MiB room (internal/node/tasks/drain.go:180, 194).

**Fix.** A drain reads ahead at most 64 chunks, or as many as its window can hold of whole ones. While that bound holds it back, it works on a shorter beat.

**Test.** The script, which fails on 0.5.0.

**Cost.** Small chunks drain at about a thousand a second at most, by reasoning.

**Elsewhere.** Chunks that are in memory take no room, and are not bounded.
