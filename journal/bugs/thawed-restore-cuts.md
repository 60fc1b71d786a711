# A restore on a thawed node cut an output of the next launch

Script: `thawed-restore-cuts.sh`. A model that tested the second round of fixes to `kedge run` found it. 0.3.0 has it too.

**How it showed.** A rank with two outputs froze while the first was cut. It thawed after a spare had taken over, and cut step 4 out of the second. The job ended with status 0.

**Cause.** The leader allows a restore once, and the rank then opens each output by name. The next launch's copy shields only a file that was open at the freeze.

**Fix.** The [lease](../fence.md) that holds a replaced rank also holds the thread that does its restore, wherever that was frozen.

**A first fix, since removed.** Each launch added a `claim` line to `.NAME.kedge-cuts`, and a rank looked for a newer one once it had opened the file. A rank that froze between that
check and its cut still cut a file that the next launch [does not renew](piped-output-lost.md). A model found that by reading, and `thawed-cut-in-place.sh` shows it.

**Tests.** Both scripts.

**Cost.** That of the lease.
