# An array that healed hid another's first NaN

Script: `test/e2e/python/nan-arrays-cancel.sh`. A model found it by reading, and another repeated it on the real programs.

**How it showed.** Of 4,000 arrays, one got its first NaN at the checkpoint at which another lost its last. There was no pin, and the last clean checkpoint was deleted.

**Cause.** The two were in [one group](nan-many-names.md), whose counts did not change.

**Fix.** A group also sums the checksums of its members' names, once for all of them and once for those with a NaN. If only the second sum changes, another member has its first NaN. The first sum keeps renamed blocks from raising an alarm. `TestAnArrayThatHealsDoesNotHideAFirstNaNInItsGroup` shows it too.

**Cost.** Two more numbers for each group. Jobs with up to 1,024 names have no groups.

**What remains.** A gain is still hidden if more members of its group heal at that very checkpoint. A bit for each name would show that, but records would then grow with the number of names, which groups are there to prevent.
