# A rank on a lost node adds its own row to a new month

Script: `test/privileged/watch/thawed-rank-adds-its-own-row.sh`. A model wrote it for what an earlier fix has left.

**How it showed.** The old rank wakes, and appends a row that differs from the live rank's. The job ends with 0, and has that step twice.

**Cause.** A file that the live launch begins is [not hidden](thawed-rank-appends-to-new-month.md), and only a copy of a row or a falling label gives an intruder away.

**Why it is open.** A right program that writes two different rows for one step leaves the same file, and no node hears who appends on another. So no check can tell them apart, and only a fence could help.

The fence that was weighed is a working directory for each launch. The first launch needs it too, since that is the one that freezes. So every job, with no fault at all, would find its earlier outputs and its inputs as links, which plain `gzip` refuses and plain `tar` packs empty. Today that happens only after a lost node. An absolute name would still pass the fence. It was not built.
