# An old pin's unreadable manifests stopped every allocation

Script: `test/privileged/store/both-manifests-unreadable.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** An old pin's unreadable manifests stop every allocation, and its `unpin` fails too.

**Cause,** by the finder's reading. control/epoch/claim.go:214.

**Fix.** `ledger.FindListed` takes a manifest below the floor for missing, if it cannot be read in three tries between which the store gives its log. The checkpoint is then listed as lost, and a search finds it again.

**Test.** The script, which fails on 0.5.0.

**Cost.** An error that outlasts the tries has the checkpoint listed as lost until that search.

**Elsewhere.** The claim, the search, `kedge list`, `kedge recover` and the reader use it. See `old-directory-unreadable` for the directory.
