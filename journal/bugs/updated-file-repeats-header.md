# A file of --output that is opened with "r+" or "w" before the restore gets its header twice

A model that tested a fix saw it by reading, and another showed it. Its trigger is any resume.

**How it showed.** A model writes its header if its stream is at the file's start. The table had `step 1 2 step 3 4`, with status 0.

**Cause.** A descriptor that does not append would write over [the primer](../priming-a-launchs-file.md), so its file got none.

**Fix.** If every descriptor of the file is a C stream's or a Python file's, the file is primed, and those at its start are moved past the primer. Both kinds write wherever their descriptor stands. A Fortran unit keeps an offset of its own, so it is never moved. An empty unit of direct access passed for no unit, and now has a flag.

**Cost** (reasoned). As for any primed file.

**Test.** `test/privileged/outputs/updated-file-repeats-header.sh`, which failed before the fix.
