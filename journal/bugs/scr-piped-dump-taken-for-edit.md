# An SCR dump through a filter was taken for an edit

Script: `test/e2e/scr/scr-piped-dump-taken-for-edit.sh`, which failed before the fix. A model that tested a fix found this regression, which no release has.

**How it shows.** A rank is killed while it dumps through `popen`, and the filter finishes just afterwards. The ranks restarted from the steps 15 and 10.

**Cause.** The agent waited only for the rank itself.

**Fix.** It notes a change at once, and no change only when the rank's process group has gone.

**Cost.** If that group lives for 10 s more, there is no note, and a later edit stops the restart until the user chooses.
