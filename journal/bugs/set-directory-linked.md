# A set behind a link was moved aside and not put back

Script: set-directory-linked. A model that followed up the testers' leads found it.

**How it showed.** The user moved the newest set to another disk and left a link. The job resumed from the set before, and its output had a step twice.

**Cause.** The comparison with the checkpoint followed the link and found the files in place. The next phase took the link for a stranger, and moved it.

**Fix.** A file behind a link in its own set counts as differing. So the link is moved aside, and the files are put back.

**Test.** The script.

**Cost.** One copy of that set.
