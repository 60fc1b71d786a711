# Recovery revived an archive's abandoned work

Script: `test/e2e/export/recover-revives-archives-abandoned.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** Once an archive had lost its log, `kedge recover` listed the abandoned months as the job's own.

**Cause.** Only the log had the marks.

**Fix.** The gaps are also in the file `.kedge-archive`, which the rebuilt log takes in. That makes the store an archive of the same source again. See [what an archive knows of its job](../archive-history.md).

**Cost.** One more small write for each claim. If that file is lost together with the log, the marks are too.
