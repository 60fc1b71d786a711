# A directory of input was taken for what a failed launch had written

Script: brought-directory-moved-aside. A model that tested the second round of fixes found it. No release had it.

**How it showed.** A watched job failed for want of input. The user moved a spin-up's directory in and ran it again. The directory was moved aside, and the program started cold and ended with 0.

**Cause.** A file counted as the job's if its inode had last changed before the launch ended. Moving a directory changes no inode below it, so that time does not say when a file arrived.

**Fix.** A file is the job's only if the directories between it and [the start note](../start-note.md) had also last changed by then. That covers a moved `processor0` as well as a moved set.
Otherwise a file that is older than the launch is the user's, and one from during the launch has an unknown writer, so Kedge stops and names the way on.
An unknown writer now outranks the user within a set, or else a file added to the job's stump would have made input of it.

A lower bound on the file's own time was not enough: it misses a spin-up that ran beside the failed launch.

**Tests.** The script, and `TestFilesThatMayHaveComeWithTheirDirectory`.

**Cost.** A job that stopped in its first set needs a person if a directory that holds the stump, below the note's, has changed since the launch ended.
