# An old pin whose manifest was slow was called lost

Script: `slow-old-pin-called-lost`. A model found it, in the fix of [hung-old-manifest-bars-start](hung-old-manifest-bars-start.md). No release had it.

**How it showed.** Both copies of a pin's manifest took 7 s to open. `kedge export --step` said that there was no such checkpoint, and `kedge archive` and a finished job failed with 7.

**Cause.** Each of three tries at an old manifest got 5 s and was then dropped, whoever asked, so a read that always took longer never ended.

**Fix.** The first try gets 100 s. Only two callers just glance: a claim, and an unpin, for the checkpoint that it names. The leader then reads each manifest that the claim has missed once more, unasked and with the long limit, so the log does not go on calling it lost. `kedge recover` waits as long for an old directory.

**Test.** The script, `unpin-of-hung-manifest`, and `TestOnlyAGlanceMissesAnOldManifestThatIsSlow`.

**Cost.** A manifest that really hangs holds a last drain, or a command that reads the store alone, for 110 s or until its `--timeout`. `kedge list` shows a slow one as lost until the leader's second read ends, though [other requests wait for that](slow-manifest-gives-older-version.md).
