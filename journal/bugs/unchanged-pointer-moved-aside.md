# A restore moved aside a matching file that the job had never written

Script: `unchanged-pointer-moved-aside`. A model that tested the clients found it. Rank 1: the manual's own patterns, and one crash or a second allocation. 0.3.0 does the same.

**How it showed.** Under `--watch 'ocn.r.{time}.nc' --watch 'rpointer.*'`, `rpointer.ice` names the fixed state of a prescribed component, and the job never writes it. No checkpoint had it, and the first restore moved it aside,
saying only "moved what the job does not resume from". The program went on with its default, and the job ended with 0 and a wrong result. The same befalls an unchanged `pickup.ckptA.ice` under `pickup.ckpt{slot}.*`, which is still open as `slot-files-lack-unchanged`.

**Promise.** Killing never costs a right answer; "puts the chosen set back, and moves newer and partial sets" aside: this file is neither.

**Cause.** `lister.readPointer` marks a version that it finds in round 1 as told, so an unchanged pointer never enters `sets.pointers`, and `save` leaves it out. `restOfSet` leaves out a slot's unchanged file unless it lies in a directory.
`staleSince` then takes every matching file with no key, or of any slot, that the checkpoint lacks for stale.

**Fix.** The rule of `other-slot-loses-unchanged` covers pointers too: one that is as the launch found it is saved with each set. It does not count as a version,
so a set still waits for some pointer of each pattern to name it, and for every rank's if the pattern has `{rank}`.

**Tests.** The script, which fails without the fix, and `TestOnlyAnUnchangedPointerGoesWithEverySet`.

**Cost.** At first a pointer that names a set was saved too, which caused `lagging-pointer-saved-old` and `leftover-pointer-misleads`. `pointers-that-look-alike.md` has what is still open.
A checkpoint from before the fix still lacks the unchanged pointers.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `unchanged-pointer-moved-aside`.
