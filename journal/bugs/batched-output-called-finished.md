# An output that is written in batches passed for a finished month

Script: `test/e2e/watch/batched-output-called-finished.sh`. A model found it, as a tester.

**How it showed.** One pattern named `totals.txt`, which gets ten rows at a time, and `storms.txt`, which begins at step 11. After one kill, the rows 11 to 15 of the first were missing, with status 0. Release 0.6.0 was right.

**Cause.** Any two files of a pattern counted as a series. A closed file whose last written row came before another file's first was taken to be finished, so the set was saved while its rows were in the program's list.

**Fix.** The names of a series must differ only in numbers and the English names of months (`watched/series.go`). The script failed before that. Other series, such as `spring.txt` and `summer.txt`, need `--output-flushed`, as in 0.6.0.

**What remains.** Unrelated files whose names differ only in a number [passed for a series too](batched-probe-called-finished.md), so a series must now be declared.
