# diskless-minority-not-drained

Script: `test/privileged/launch/diskless-minority-not-drained.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Five diskless nodes lie 3 + 2 in two racks, and the larger dies. The two others have everything and reach the store, but `kedge run` exits with 8 and ends them. The next run resumes from step 1, not 3.

**Cause,** by the finder's reading. drain.go:178.

**Fix.** None has been tried yet, and the script is expected to fail.
