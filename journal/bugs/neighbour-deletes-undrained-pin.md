# Another job deleted the last copies of a pin

Script: `test/privileged/copies/neighbour-deletes-undrained-pin.sh`. A model found it in release 0.7.0.

**How it showed.** A job had gone on elsewhere without an undrained pin. Another job needed room on the nodes that had saved it, and deleted its copies.

**Cause.** Once a job had gone on, its neighbours freed all that no manifest names, and an undrained pin has no manifest.

**Fix.** They free none of that while the job's log tells of a pin that the store lacks.

**Cost.** Such a job's old copies stay on shared disks until the pin is drained or unpinned.
