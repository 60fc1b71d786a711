# Faults that never heal

The fault suite healed each fault within 15 s, and asked for a drain only afterwards. So it could not see a leader that never drains, or two sides that take the store
from each other for ever. Models that tested release 0.3.0 found both by hand.

Each `lasting` scenario strikes once, in a phase that the seed picks, and leaves the fault in place. It then goes round a restore, five saves and a drain at least three
times, for at least 15 s, and ends the job with the digest of an unbroken run. The cluster may go through at most two new epochs: one for the side that was cut off, and one to take the store back.

Two faults are new. A firewall answers with resets, which look like dead agents where dropped packets do not. A disk gives I/O errors under a live agent. Two layouts are new too: racks of 6 and 2, and 20 nodes, which is more than the 16 that keep commit records.

With the same scenarios built into 0.3.0, `lasting-refused-leader` never saves again and `lasting-leader-without-store` never drains. The other ten pass there too, so they only guard against regressions.
A disk that turns read-only is left to `readonly-leaks-disk`, because a remount fails while the agent has a file open for writing.

## A power cut that gave back the dead file system

`watch` once failed because an agent got an I/O error from a disk that had just been mounted again. The fault was the suite's. A mount namespace outlives its last process for a moment,
and so does the file system that was shut down. `mount -o loop` reuses a loop device that already has the image, and with it that file system.
A process that holds a private copy of the mount gives the same error every time. The power cut now waits until no loop device has the image.

## The planted bugs had gone stale

After the fixes to 0.3.0, six lines of the two `plant.sh` scripts no longer applied, and one applied by half, so that the bug was not planted at all. With those mended, the checkers name all but four.
`closed-is-complete` now trips a guard of the product, so its scenario fails by standing still. Counting every such stall as a catch was tried, and two readers called that weaker. Only a failed expectation counts.
`last-call-ignored` passed unseen because the job also missed a pin, which fails it too, so `exit-status` now ends with a job that pins nothing.
`steady` does not show `drains-outrun-deletion`, and only a rare seed shows `first-save-unstored`, so each must now fail a scripted test of the coordinator.
About one seed in 200 failed with no plant: the checker did not know that a commit which was left to the store may get its copies after all. It now judges those copies again at that moment, and `rescued-too-soon` shows that it still objects.

A later run of all the plants, by a model that had written none of this, found two misses. `closed-is-complete` was still not caught, because the checker judged only the sets that a program was
started from. It now requires that every rank had begun the next set when one was saved, and a rank records that only as it touches the set. With the record made before the barrier, the plant passed even so.
The plant `witnesses-ignored` had been dropped, and no test or seed noticed a leader that ignored the gaps which the nodes keep. It is back as two plants, one of them with a new test.
Each line of the scenarios' script now names the promise or the expectation that must fail, since a long pause on a busy machine would have counted for any plant. A seed counts only if it passes without the plant.
Only a rare seed shows `rescued-too-soon`, and none of the first 300 did after other fixes, so it must now fail a scripted test.
