# An import started a job from a set that was in doubt

Script: import-drops-doubt. A model that tested the operator's tools suspected it from the code.

**How it showed.** A job whose last set was a stump was exported, and imported into a new store. The next launch started from the stump, with status 0.

**Cause.** The user vouches for such a set by removing the pin before it. An export has no pins, so the new store looked as if the user had.

**Fix.** The import refuses a set whose record has a doubt, unless it is given `--edited`. The export is not refused, since it is how a user looks at the files.

**Test.** The script.

**Cost.** A user who has unpinned, and exports that same checkpoint, has to vouch for it once more.
