# A private directory came back open

Script: `test/privileged/access/scr-private-directory-reopens.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** An SCR checkpoint below a purged directory of mode 700 is put back below one of 755, and any user reads it. `--watch` uses 700 for this reason.

**Cause,** by the finder's reading. client/dropin/files.c:24.

**Fix.** Directories that a restart makes above a checkpoint's files are private, as are those for staged and kept files, and VeloC's. A file gets its group back, or loses the group's rights. One that had an ACL comes back private.
