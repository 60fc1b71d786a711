# A store that was moved lost sight of the nodes' copies

Script: `test/privileged/store/moved-store-orphans-copies.sh`.

A model found it. The class is LOSS, and the trigger is an ordinary fault: an allocation is killed ahead of the store, and the user renames the run's directory before starting again on the same nodes.

A restore takes the newest whole checkpoint in reach, and taking an older one is reported (promises 1 and 4). The manual calls a copy of a store a job of its own, but this one was moved. A bucket at a new address is refused for just this reason.

The job resumes from step 10, though both nodes have step 30. The status is OK, and neither the list nor the events mention step 30.

`Origin.Name` in internal/store/setup/origin.go hashes the path, and `mount` in internal/node/agent/connect.go guards only copies with the same path, not those with the same identity. `claim` in internal/control/epoch/claim.go also drops the roster. An agent could refuse if it has undrained copies of this identity for a place that no longer has the store. An error in internal/control/epoch/epoch.go even advises to "give its new place".

**Fix.** An agent refuses to start if it has a pin or later work of this store's log under another path, and the store is no longer there. Its error gives the name to which that directory is to be renamed.

**Test.** The script, which fails on 0.5.0.

**Cost.** See `renamed-store-forgets-saved`, which is the same bug.

**Elsewhere.** A copy whose original is still in place starts as before. Renaming the directory unasked was turned down, since the original may only be unmounted.
