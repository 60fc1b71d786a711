# A routed name was resolved in the wrong directory

Script: `test/privileged/veloc/veloc-route-then-chdir.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Ranks route `state` in their own directories, and go back before the end. Their files land in the parent, over the user's file of that name, which is not kept.

**Cause,** by the finder's reading. The name is made absolute at the end (client/veloc/persistent.c:156). The real library does so when it is routed.

**Fix.** It is resolved when it is routed, as in VeloC's commit 7e9b3bd. A file in the way that has no note is kept.
