# A copy of a store rewrote the original's archive

Script: `test/e2e/export/copy-rewrites-originals-archive.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** A copy that was reset passed for the original, and had the original's months marked as passed over for good.

**Cause.** The source was known by the place in its log, which a copy shares until agents run on it.

**Fix.** It is known by its real place. A mark is also worked out anew each time, for as long as the source's log has all its gaps.

**Cost.** The store must always be reached by the same mount point.
