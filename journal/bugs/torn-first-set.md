# A job resumed from its own half-written first set

Scripts: torn-first-set, early-stop-refused and two-jobs-one-directory. A model that tested the launcher found them.

**How it showed.** A job that was stopped in its first set resumed from the stump, and finished with a wrong result. With an output, the same command failed for ever instead. Two jobs in one directory overwrote each other's start note, so one's output was not cut back.

**Cause.** The note of what a directory first held counted only within one `kedge run`, and had one name for all stores. It was also written in place, and a torn one counted as none.

**Fix.** The note is named after the store, renamed into place, and touched while the watcher lives. What changed by then is the job's, and is moved aside. [The start note](../start-note.md) has the design.

**Test.** The three scripts, the tests in internal/launch/firststart, and `TestTheStartNoteOfRelease030IsRead`.

**Cost.** One touch a second for each directory, until a set is saved. A job that wrote over its input now needs the note deleted before it starts again. The note has a new name and three new fields.
