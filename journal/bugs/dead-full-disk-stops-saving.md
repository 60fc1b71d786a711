# A disk that died while it was full stopped all saving

Script: `dead-full-disk-stops-saving`, also with `HANG=1`. A model that tested the core under load and faults found it.

**How it showed.** Pins had filled one node's `--disk`, and the disk died or hung. Every later call of the job was skipped, with the advice to raise `--disk`.

With no pins, the same came about ten minutes after a disk had died, once its undeleted files filled the cap and its last error was forgotten.

**Cause.** Files that cannot be deleted count against the cap. Only a write showed that a disk was sick, and with no room none was tried.

**Fix.** A disk is also sick if it has no room while a deletion has failed, or has had no answer for 5 s. The node then does without it.
Timing deletions as it does writes would have blamed a sound disk for deleting a large file.

The first version noted the trouble while it held a file's lock, and could deadlock the agent. A model that tested the fix showed that, once in some minutes of calls.

**Tests.** The script, and `TestAFullDiskThatDeletesNothingIsSickAndLocksNothing`.

**Cost.** None.
