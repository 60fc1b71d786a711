# One skip for want of disk deleted a pin's copies

**Found by** a model that tested the control plane.

**How it showed.** An allocation had some copies of a pin, but not its record. One checkpoint was skipped for want of disk, and
the copies were gone when the other nodes returned.

**Cause.** The list of such pins was emptied whenever the job was out of room. The copies of a pin that was listed as lost went
the same way.

**Fix.** No shortage drops a pin's copies. So that they cannot fill the disks for good, a pin that only a notice names is now
listed like any other: `kedge drain --wait` fails for it, and `kedge unpin` gives it up.

**Tests.** `TestAnUnknownPinsCopiesNeverGoForRoom`, `TestAPinThatOnlyANoticeNamesIsListedAndCanBeGivenUp`, and the script.

**Cost.** A job may skip checkpoints until the user unpins.
