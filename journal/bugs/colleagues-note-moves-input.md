# A colleague's note had `kedge files restore` move a job's input aside

Script: `test/privileged/access/colleagues-note-moves-input.sh`.

**Found by** a model, which went through the files that Kedge believes.

**How it showed.** In a sticky directory, the note `.r.kedge` said that the input was the work of a launch that had died. The job started without it, and ended with 0.

**Cause.** Nobody looked at the note's owner.

**Fix.** Another user's note counts as unreadable, so a first start or a save is refused, with the note's name.

**Test.** The script, which failed before the fix.

**Cost.** Whoever takes over a job in its directory has to remove the note, unless a restore replaces it.
