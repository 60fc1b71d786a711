# A frozen store was green between two checkpoints

Script: `test/privileged/store/frozen-store-is-green.sh`. A model found it in 0.5.0, in a browser.

**How it showed.** The page, `kedge status` and the metrics said OK for 100 s, though the leader knew after 9 s.

**Cause.** Silence counted only while a drain stood still.

**Fix.** It is always a warning, and `kedge_store_up` is then 0.

**Test.** The script, which loads the page in Chromium, and fails on 0.5.0. `dashboard-on-hung-file-system` has a store in a directory hang and return.

**Cost.** None.

**Elsewhere.** The warning for a read that hangs never needed a drain.
