# Diskless nodes skipped every call when the only disk hung

Script: `sick-disk-diskless-partners`. A model that tested the fixes to the leader found it.

**How it showed.** One node had a disk, and two were `--diskless`. The disk hung, and every call was skipped with "no disk can take the copy", though the store was well.

**Cause.** A diskless node gave a call up as soon as its partner could not sync it, and the leader did not count that as a reason to save through the store.

**Fix.** It now does, [as for dead disks](two-dead-disks-stop-saving.md).

**An attempt that was undone.** The node kept such a call open, so that the leader would turn to the store at half of the deadline. A node that had moved its copy to memory did so too, and
a moment's lack of room on all disks then held up saving for a minute. The scenario `full-disks` showed that.

**Test.** The script. It first made four calls, and failed one time in ten: if the first is saved before the disk counts as hung, the other three are skipped.
It now makes ten, as the scripts for dead disks do, and the last two must be saved. As at first, no more than three in a row may be skipped.

**Cost.** A call is skipped first for each checkpoint that the nodes hold, and one more.
