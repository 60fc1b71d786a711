# A file that was cut short was read as an edit

Script: `test/privileged/scr/scr-cut-file-taken-for-edit.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A file at its own path loses its end and keeps its time. The restart says that it "has changed" and reads the stump, though Kedge has the whole file.

**Cause,** by the finder's reading. Any difference in size is an edit, even with the same time (client/scr/inspect.c:33).

**Fix.** For both libraries, an edit has a later time, and is not just the beginning of the saved bytes. Anything else is set aside, and the restart says so. A user who copies an older file in with its time must touch it.
