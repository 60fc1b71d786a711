# One old manifest that gave no answer barred every start

Script: `hung-old-manifest-bars-start`. A model found it.

**How it showed.** A read of one copy of an old pin's manifest hung. Every claim of an epoch failed after 2 minutes and began again, and `kedge unpin` hung too.

**Cause.** The two copies were read in turn under one time limit, so the second was never tried, and nor was the test of whether that file failed alone.

**Fix.** The second copy of a manifest or a log entry is asked for once the first has taken 0.5 s. A manifest or a directory that no restore needs has its own limit for each of three tries, and counts as unread if it fails them while the log can be read. That limit is 5 s of silence, or four times what the log has just taken, so a store that is slow throughout loses nothing. [Only a start is that hasty](slow-old-pin-called-lost.md). The claimant renews its lease meanwhile, or the agents would take the epoch from each other for ever.

**Test.** The script, `hung-old-manifests-outlast-lease`, and `TestAnOldManifestThatHangsCostsOnlyItself`.

**Cost.** A store that takes over 0.5 s for a small file gets each such read twice. An old directory that hangs delays a start by 15 s for each pass over it.
