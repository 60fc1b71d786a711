# A saved VeloC file of another name never reached its original path

Script: `veloc-history-not-placed.sh`. A model that tested [the first fix](veloc-saved-file-not-placed.md) found it.

**How it showed.** A program saved its state and then a history, and crashed. It restarted from the state and finished, and the history's path kept the version before.

**Cause.** A restart finished placing only the file of the name that it read.

**Fix.** A restore has the files of every name that the checkpoint carries, so the restart now places each that is due.

**Test.** The script.

**Cost.** A restart looks for one note for each name.
