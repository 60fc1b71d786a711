# After the launching host dies, an ensemble cannot go on with that host replaced

A model found it, on the real programs at 02dcd426. Its class is PROMISE, and its trigger is an ordinary fault. It is a regression of 7490fafb; release 0.5.0 resumes both members.

**Promise.** A job resumes after a node dies, and members divide a list of hosts.

**What the user sees.** Two members were started from a1, which dies. Started again from a2 with a3 in its place, each exits with 2: `the member with the store ... has the hosts a[1-2],b[1-2]; give all of them the same`. The message does not name a way out. The script imitates the death by killing both launchers and changing the host name.

**Cause.** `checkRivals` in internal/launch/ensemble/member.go counts every member of another log that `working` lists. Only its own machine can prove that a `kedge run` has ended, so the dead ones stay rivals with no limit in time.

**Fix.** A member that was started on another machine counts only while agents serve its store.

**Test.** `test/privileged/launch/dead-launcher-bars-new-hosts.sh`.

**Cost.** None.
