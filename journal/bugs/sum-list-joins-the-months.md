# Each large output leaves a visible NAME.kedge-cuts, though nothing was cut

A model that tried to break a fix found it, on the real programs. No release had it.

**How it showed.** With over 1 MiB between two saves, `cat hist_*` joined lines of text into a binary history.

**Cause.** The full sum of a large record went into the visible list of cuts.

**Fix.** It goes into `NAME.kedge-sums`, which is deleted with the spare once the output is finished. A hidden file was tried first, but `emptied-statistics-file.sh` demands that a job leave none.

**Test.** `test/privileged/outputs/sum-list-joins-the-months.sh` failed before the fix.

**Cost.** A rollback into a finished output checks the end of a large record only by its last 16 KiB, as 0.5.0 did.

**Elsewhere.** To name a finished output again still leaves `NAME.kedge-marks`, which a wildcard can match.
