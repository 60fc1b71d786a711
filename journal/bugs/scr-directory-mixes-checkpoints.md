# A routed SCR directory kept the blocks of the step before

Script: `scr-directory-mixes-checkpoints.sh`. A model that tested the connectors found it.

**How it showed.** Step 1 wrote four blocks and step 2 two. The restart found four.

**Cause.** The program emptied the staging directory, and Kedge merged that into the real one.

**Fix.** Placing a checkpoint first moves out whatever no rank lists for it. Deleting those files was rejected, since a program
may only have been adding to the directory. A new folder each time would grow without end, so an earlier checkpoint's unchanged
files share `.kedge-kept/earlier`. A directory that holds the prefix or the working directory is not swept.

**Tests.** The script, `TestSCRKeepsWhatIsInItsWay`, and the `tree` programs of `TestRandomHistoriesRestartFromOneCheckpoint`.

**Cost.** Ranks exchange the hashes of their paths, and list the directory. A file that the user keeps in a routed directory is
moved, with a message.
