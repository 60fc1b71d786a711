# An SCR run that had read nothing pushed out the campaign

Scripts: `scr-global-restart-starts-over.sh` and `scr-current-starts-over.sh` and
`scr-opens.sh`. A model that tested the connectors found the first two, and the third was a known issue.

**How it showed.** A run started from step 0 and its checkpoints were accepted, because `SCR_GLOBAL_RESTART` or `SCR_CURRENT` was
set, or because one rank had opened its file.

**Cause.** A setting, the lack of a watch, or one open each counted as a restart.

**Fix.** The watch is always armed, after Kedge's own copies and syncs, on the files of all ranks of one node. An open of each
rank's file together with a read is evidence. Half of that, a watch that could not be set, or the setting alone lets the run save,
and pins the checkpoint before. Anything less is refused. Where the pin would hold no files, or not the edited ones, the next move
sets them aside. So does the first checkpoint after a take-over by `SCR_CURRENT`.

**Tests.** The scripts, and `TestSCRKeepsWhatIsInItsWay`, which also checks that a program that does read gets no pin.

**Cost.** A program that maps its files, or reads them on other nodes only, leaves one pin for each launch.

**Not covered.** A program that reads its files and then ignores them cannot be told from one that restarts. Nor can a read by
another process on that node.
