# On GlusterFS, a finished output lost its name

A model found it in 0.5.0, on the real programs.

**How it showed.** The same on GlusterFS with its default settings, after two kills. It needs a last launch of under 1 s, so the script tries twenty times. With five tries it showed in 2 runs of 3. See [short-launch-unnames-output](short-launch-unnames-output.md).

**Cause.** `kedge run` believed its node's cache, which still had the name that it had set aside. So it took the finished output for a stray file.

**Fix.** A new look-up was not enough here. `kedge run` now touches the hidden file first, and renames it over the other instead of deleting that. The server refuses both if there is none. See [rule 3](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/relaunch-unnames-output-on-glusterfs.sh` failed before the fix.

**Cost.** It waits for the cache, which is 1 s by default.

**Elsewhere.** A restore renames its link over the name in the same way.
