# A slot that is named by its files loses the unchanged ones

Scripts: `slot-files-lack-unchanged`, which is open, and `slot-input-in-other-layout`. A model that tested the clients found it, as did the one that fixed `other-slot-loses-unchanged`.

**How it showed.** Under `--watch 'ckpt{slot}/*'`, a file of settings that was put there before the job was not saved, and the restore moved it aside. The job ended with 0 and a wrong result.

**Cause.** Only a directory that matches stands for its unchanged files. Where the pattern names files, a set has only those that were written for it.

**An attempt that failed.** The rule of `other-slot-loses-unchanged` was applied to all files of all slots: what is as the launch found it, and is no part of the set, was saved too.
The first script then passed, and so did the same case under `pickup.ckpt{slot}.*`. But the second, which 0.3.0 gets right, ended with 0 and a wrong result in 3 of 3 runs.
That job starts from an earlier run's `pickup.ckptA.data` and writes tiles, and its program prefers the single file. With that file kept, it took the old state for the restored one. So the change was not landed.

**Why no rule fits both.** In both jobs a file of the slot is there before the launch, is read at its start, and is never written. One job needs it back after a crash, and the other needs it gone.
Only the pattern can tell them apart, and a directory that matches is the way to say that all of its files belong to the set.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`slot-files-lack-unchanged`): `{slot}` is refused, and with steps in the names, files go together by their label.
