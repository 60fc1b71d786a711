# Nodes did not hear of sets in directories that were already there

Script: rank-directories-unheard. A model that tested the launcher found it.

**How it showed.** After a relaunch no set was saved, for the false reason that the output's writer wrote no restart file.

**Cause.** Only the node that lists a shared directory followed what it found there.

**Fix.** In a job with `--output`, every node follows the directories that sets will be written in, at the launch and whenever it has missed a set.

**Test.** The script.

**Cost.** In such a job each node lists the fixed directories at the launch, and has a watch for each rank's directory.
