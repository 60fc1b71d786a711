# The copies of a killed trial could stop the real job, weeks later

Script: `old-trial-stops-job`. A model that tested `kedge init` found it.

**How it showed.** A trial was killed before it had drained, and its store was deleted and made again. The real job saved on other nodes.
A later allocation had one of the trial's nodes, whose agent refused the store and advised moving it away.

**Cause.** The refusal held for as long as the copies did. A user can clear up only on the nodes of the allocation in hand, so any later one could fail.

**Fix.** The refusal is there so that no job starts over unnoticed. It now ends once the new store's job has saved. The old copies stay.

**Cost.** Someone who runs `kedge init` on a bare mount point, and saves there on other nodes, is no longer told when the job meets the old nodes.
