# The other slots' unchanged files left no room to save any set

Script: `other-slots-fill-staging`, which needs `unshare -m`. A model that tested the last fixes of `--watch` found it. Rank 3, and the error says what to do. **A regression of b6083633: the commit before it and 0.3.0 save the sets.** 3 of 3 runs; CONTROL=1 passes.

**How it showed.** Each of three slots has a link to one mesh of 20 MB. A link counts as its file, so each set now stages 60 MB in place of 20. With 48 MB for staging, no set was saved, and the job ended with 70.

**Promise.** A job that 0.3.0 protects is now unprotected. The journal's "Cost" and run.md say that these files are saved, but not that staging needs room for them.

**Cause.** `stillStanding` adds every slot's unchanged files, and `examine` follows links, so one file is copied once for each slot at each set.

**Fix.** A link in another slot is saved as a link. One in the set's own slot still counts as its file.

**Tests.** The script and `TestAnotherSlotsLinkIsSavedAsALink`, which fail without the fix.

**Cost.** If the file that such a link leads to is lost too, the link comes back without it. In 0.3.0 neither came back.
Staging still needs room for the other slots' unchanged plain files, since no checkpoint could give those back otherwise.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `other-slots-fill-staging`.
