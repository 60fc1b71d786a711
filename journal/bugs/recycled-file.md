# A file that was used again was saved under its old step

Script: recycled-file. A model that tested the launcher found it.

**How it showed.** The program renamed its one file to the next step and wrote over it. Each checkpoint held the next step's bytes.

**Cause.** The hard link that keeps a removed file also followed a renamed one.

**Fix.** A set is refused if a file has changed since it was listed under its own name, and has lost that name for another or is shared with a later
set. An unchanged file may still be linked into many sets. The objection is lasting, so such a job is ended.

**Test.** The script.

**Cost.** None.
