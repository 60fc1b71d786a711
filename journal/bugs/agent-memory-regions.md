# Very many regions take an agent past its memory bound

Script: `known/agent-memory-regions`. A model that tested the limits that the manual admitted found it. **It is open**, and no fix has been tried.

**How it showed.** With 8 ranks of 65,536 arrays each, an agent took 1,300 to 1,550 MiB, where promise 7 allows 600.

**Cause.** Probably each kept copy has its own table of regions on the heap. That has not been profiled.

**What to try.** Share one table among checkpoints with the same regions, and count it against `--memory`.
