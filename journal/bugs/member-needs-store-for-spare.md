# member-needs-store-for-spare

Script: `test/privileged/launch/member-needs-store-for-spare.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** During an outage of the shared file system, a member that loses a node cannot claim a free spare. A plain job resumes at once.

**Cause,** by the finder's reading. `claim` in reserve.go.

**Fix.** None, and the script is expected to fail. Only the shared directory keeps two members from one spare. A lock on the first node would do for members that all run there, but they need not, and its claims would have to be merged into the log afterwards. That was not built. Nothing is lost meanwhile.
