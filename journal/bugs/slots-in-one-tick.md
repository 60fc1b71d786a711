# Two slots that were written in one clock tick were counted in the wrong order

Script: `slots-in-one-tick`, also with `FORM=exit`. A model that tested the last fixes of `--watch` found it. Status 0 and a wrong result, but it needs two sets in one tick of the file system's clock (a few ms here). 0.3.0 does the same. It is **open**.

**How it showed.** A launch wrote `ckptB`, and began `ckptA` in the same tick. Kedge took A for the first set, proven by B, and saved it half written. After a crash the job resumed from it, and ended with 0 and a wrong result.
If the program exits with 0 instead, the older set is the last checkpoint, and the next run moves the newer aside and loses a step. Each form failed 4 of 4 runs, and the controls pass. With plain `echo`s, and no pause or `touch`, it failed 6 of 6.
This is why the first form of `other-slot-loses-unchanged` could not be set up: of 8 runs, the 5 that failed had equal times for B and then A, and the other 3 did not.

**Promise.** 14: a set is saved only once the program has gone on to the next. Also 3.

**Cause.** `lister.list` (watched/listing.go) sorts one listing's writes by time, stably, so equal times stay in the order of the names. `turnOf` counts turns in that order.

**An attempt that failed.** Equal times were ordered by the kernel's last event for each file, which is its creation, rename or close. The script then passed in 3 of 3 runs, but two changed forms failed in 3 of 3.
In one, the directories are made just before the writes, so there are no events. There are none for another node's writes either.
In the other, the program writes A, begins B in the same tick, and closes A last. That one is exact without the change, and ended with 0 and a wrong result with it. So the change was not landed.

**What is left.** The slot that was written last cannot break the tie: its write may be the end of its turn, or the start of its next. An event for every write would give the order in a directory that is already followed on the writer's node.
That was not built, and nor was a rule that lets neither set prove the other.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`slots-in-one-tick`): `{slot}` is refused, and with steps in the names, files go together by their label.
