# A short launch's last rows went to a cut

A model found it in 0.5.0, on the real programs.

**How it showed.** With the cache of short-launch-unnames-output, `--output` lacks the rows after the last checkpoint. They are in a cut. The status is 1, and the message names another file.

**Cause.** `kedge run` believed its node's cache, which still had the name that it had set aside. So it took the finished output for a stray file.

**Fix.** A name that exists is checked with the server too. See [rule 3](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/short-launch-cuts-last-rows.sh` failed before the fix.

**Cost.** One more call for each look.

**Elsewhere.** The ranks use the same function.
