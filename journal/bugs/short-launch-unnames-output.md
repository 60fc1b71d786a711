# A short launch left its output as a cut

A model found it in 0.5.0, on the real programs.

**How it showed.** After a launch shorter than the name cache of `kedge run`'s node (MooseFS, 20 s), the finished output is a cut and its name is gone. The next allocation begins it empty. Both exit with 0.

**Cause.** `kedge run` believed its node's cache, which still had the name that it had set aside. So it took the finished output for a stray file.

**Fix.** A name that exists is checked with the server too. See [rule 3](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/short-launch-unnames-output.sh` failed before the fix.

**Cost.** One more call for each look.

**Elsewhere.** The ranks use the same function.
