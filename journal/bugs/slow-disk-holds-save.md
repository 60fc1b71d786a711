# slow-disk-holds-save

Script: `slow-disk-holds-save`. A model that checked the fixes to the node's data path found it. No release had it.

**How it showed.** On two nodes, a disk that wrote a steady 10 MB/s made a save take 33 s, where it had taken 3 s.

**Cause.** The fix for [agent-gets-rank-killed](agent-gets-rank-killed.md) has such a save wait for the node's own disk, unless that is sick. A disk is
called sick only once a single write has waited 5 s, and with few writes in flight that takes a far lower rate than 16 MB/s.

**Fix.** While a node writes its own copy, it also measures the disk's rate over each 5 s. Under 16 MB/s, the copy counts from memory, and the write goes on.
The test for a sick disk is unchanged: judged by rate alone, a sound disk that syncs many small files would fail it.

**Test.** The script.

**Cost.** A rank on such a node can be killed for the copy's memory, as on one whose disk hangs. `kedge status` still does not name such a disk.
