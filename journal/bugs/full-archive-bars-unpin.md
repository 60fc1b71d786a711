# A full archive took no unpin

Script: `test/privileged/store/full-archive-bars-unpin.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** On a full file system, `kedge unpin` in an archive failed for lack of room.

**Cause.** Only agents and the commands that amend a store made its reserve.

**Fix.** Every `kedge archive` makes it, before it copies anything.

**Cost.** 256 KiB or more for each archive.
