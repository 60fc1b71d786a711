# The survivors of the larger rack were ended undrained

Script: `test/privileged/launch/diskless-minority-not-drained.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Five diskless nodes lie 3 + 2 in two racks, and the larger dies. The two others have everything and reach the store, but `kedge run` exits with 8 and ends them. The next run resumes from step 1, not 3.

**Cause,** by the finder's reading. drain.go:178.

**Fix.** When its own agents wait for most of their nodes, the last drain has them go on without those, as `kedge recover` would. See [One way out](../one-way-out.md).

**Cost.** None.

**Elsewhere.** Nodes with disks are drained in the same way, since the next allocation may not have them.
