# An output that is a link hid its writer

Script: linked-output-buffered. A model that tested the launcher found it.

**How it showed.** The program held the output open with its lines in a buffer. Sets were saved with a length of 0, and a crash lost those steps.

**Cause.** The kernel tells the target's directory of an open, and /proc names the target.

**Fix.** The target's directory is watched too, even while the link dangles, and both sources are read as the link's.

**Test.** The script.

**Cost.** A watch for each such directory.
