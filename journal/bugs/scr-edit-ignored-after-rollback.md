# An edit of an SCR file was ignored after a second rollback

Script: `scr-edit-ignored-after-rollback.sh`. A model that tested the connectors found it.

**How it showed.** The user went back to step 2 twice and edited its files. The restart read Kedge's copy without a word, and
`SCR_Finalize` erased the edit.

**Cause.** Overwriting step 3's directory emptied the whole list, though step 2 had other paths.

**Fix.** A write replaces only the entries of its own paths. A file that is neither the checkpoint's nor an earlier one's is
reported, and is set aside before Kedge copies over it. The design is in [last-writers.md](../last-writers.md).

**Tests.** The script, `TestRandomHistoriesRestartFromOneCheckpoint` and `TestSCRKeepsWhatIsInItsWay`.

**Cost.** None beyond the table's.
