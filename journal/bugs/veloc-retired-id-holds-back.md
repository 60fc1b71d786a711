# Retired VeloC ids held a restart back

Script: veloc-retired-id-holds-back. A model that tested the third round of fixes to the libraries found it. Release 0.3.0 did not have it.

**How it showed.** Two `VELOC_Init_single` processes took versions 1 and 2, and then one alone took 3 to 5. With an empty store, it restarted from version 2 in `persistent`.

**Cause.** Since veloc-single-pair-killed.md, a version had to be saved by every id that had ever had a file.

**Fix.** It is also enough that as many ids have saved it as the launch has processes, and that no id has it unsaved. All processes know that number and read one directory, so they still agree.
The finder suggested noting the job's size with each version, but this needs no new format.

**Test.** The script, which failed before the fix.

**Cost.** A job that is killed between two processes' links, and is launched again with fewer processes, may choose a version that one of its ids lacks. That process finds none, and its checkpoints are refused.
