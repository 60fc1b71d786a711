# Half of a first round became a checkpoint

Script: files-first-round-torn. A model that tested the connectors found it.

**How it showed.** A model died between its two restart files, before any save. The relaunch kept the directory, and an ocean of day 90 was saved with the ice of day 60.

**Cause.** `kedge files restore` compared the directory with its start note only if there were several ranks.

**Fix.** One process does so too, by the code that `--watch` uses; see [the start note](../start-note.md). The note now lists each file, so what a failed launch added to its input is moved aside, where formerly the directory had to have been empty.

**Test.** The script, and `TestTheNotesOfRelease030AreRead`.

**Cost.** A single process reads its input once at each start with no checkpoint, and can now be refused until it is given `--as-is`.
