# A crash in the first round after an edit undoes the edit

Script: `test/e2e/veloc/veloc-edit-undone-by-half-round.sh`. A model found it, as a tester.

**How it shows.** The user edits the ocean's file of version 10. The next run reads that, saves ocean 11, and dies before ice 11. The relaunch goes back to version 10 without the edit, of which no copy is left, and ends with 0.

**Cause.** No checkpoint has an edit, and one that had been read was replaced with no kept copy.

**Fix.** It is first copied to a name that has its version and its run's token. A restart from that version reads the copy once another has the path. SCR has no rounds, and now sets such an edit aside in `.kedge-kept`.

**Cost.** One copy of each edited file, which stays until the user deletes it. An SCR job that falls back to the edited checkpoint, since it has lost every later one, gets Kedge's copy and not the edit.
