# A relaunched model wrote to the last launch's deleted file

A model found it in 0.5.0, on the real programs.

**How it showed.** After a relaunch on a node that remembers names (MooseFS, 5 s), the rows after the last checkpoint are in no file. Status 0.

**Cause.** The node remembered the name. `kedge run` then found no file to join, and passed over that.

**Fix.** A restore looks the name up anew, and refuses a rank that has the deleted file open. A missing file also fails the last join. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/cached-name-loses-last-rows.sh` failed before the fix.

**Cost.** Such a node costs one more launch.

**Elsewhere.** A file from `kedge_output_path` has a private name, and its mark is checked at each call.
