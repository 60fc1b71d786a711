# A colleague's SCR table is believed

Script: `test/privileged/access/colleagues-scr-table-believed.sh`. A model found it by reading, and another showed it on the real programs.

**How it shows.** In an SCR prefix that others can write to, another user's `.kedge-placed` is believed, so their file can pass for your edit.

**Cause.** `read_table` does not check the owner, so rank 0 restarted from the colleague's file.

**Fix.** Every note is read through [one opener](../one-opener-for-notes.md), which checks its owner.

**The rest of its kind.** `colleagues-file-passes-for-edit.sh` failed on 0.6.0 with the table intact, since nobody checked the owner of the edited file itself. It also has a colleague's announcement, and a pipe and a link in the table's place.
