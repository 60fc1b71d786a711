# A new leader refused a rollback to a pin whose manifest was slow

Script: `test/privileged/store/slow-pin-refused-by-new-leader.sh`. A model found it, in the fix of [slow-old-pin-called-lost](slow-old-pin-called-lost.md). No release had it.

**How it showed.** `kedge run -- kedge rollback --step 10` said that there was no such checkpoint, and by its ID that it was not whole. Each try had new agents, so none helped.

Its cause, fix and cost are those of [slow-manifest-gives-older-version](slow-manifest-gives-older-version.md).
