# Agents of 0.5.0 could join a cluster of later ones

Scripts: last-release-meets-new-cluster, new-meets-cluster-of-0.7 and new-meets-last-releases-cluster. A model found it while it tried a lead about the library. It was never released.

**How it showed.** Each release's commands worked on the other's agents.

**Cause.** The fixes after 0.5.0 added about 100 lines to the messages, and none raised the protocol's number. An old agent would ignore the new orders that guard last copies, and could have led. The tests of mixed releases all used 0.4.0.

**Fix.** The number is now 5. Both scripts failed before that.

The library's protocol has only gained fields, so it keeps its number. earlier-library-resumes shows that a program with the library of 0.5.0 resumes exactly, through a kill and on another layout. It lacks the library's own fixes until it is linked again.

**Cost.** A job must be drained and its agents stopped before the upgrade, as before each earlier one.
