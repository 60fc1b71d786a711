# A PBS job had no deadline if `qstat` failed once

Script: `test/privileged/launch/qstat-fails-once.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** An imitation of PBS failed its first answer. The job still ran 85 s after its wall time.

**Cause.** The server was asked only at the start.

**Fix.** It is asked again beside the job, at growing intervals, until it answers. To hold the start back was weighed, but some sites never let a node ask.

**Cost.** At such a site, one failed `qstat` a minute.
