# A member borrows no spare for five minutes if only the ensemble's directory hangs

Script: `test/privileged/ensemble/hung-directory-keeps-spare-out.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE, and minor. The trigger is unusual: the store is on another file system or in a bucket, and a node dies while the directory hangs.

**Promise:** ensemble.md: "While the directory is out of reach, a member takes a spare that was free".

**How it shows:** The member says only that it waits for the node or a spare. With its store down as well, it resumes within 10 s.

**Cause:** `claimOrBorrow` (launch/outage.go) cuts a claim short only if the leader says that the store is down. Otherwise it waits for `placeLimit`, which is 5 minutes.

**Regression:** No. It is a gap in 0a17729a.

**Fix.** A claim is also cut short after 30 s, if there is a spare to borrow. With none, it goes on, since a place that is only slow would otherwise never finish one.

**Cost.** The member still stands for those 30 s. A shorter wait would have the members of a busy ensemble borrow the same spare. The other errands to the place, `settle` and `readAhead`, hold up no launch.
