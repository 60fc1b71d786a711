# A slot's directory was saved without some of its files

Scripts: `slot-directory-lacks-unchanged`, `slot-directory-step-in-names` and `slot-lacks-occasional-file`. A model that tested the clients and `kedge run` found them. 0.3.0 has them too.

**How it showed.** Under `ckpt{slot}`, a file of settings that never changed was not saved, and the restore moved it aside. The job ended with 0 and a wrong result.
A state with the step in its name was left out too, and the job could not resume. So was a file that only one slot ever has.

**Cause.** A set was only the files that had been heard of in its turn. An unchanged file is never heard of, and a new name went to the slot's oldest open set. A file that never changes its slot stayed in its first turn.

**Fix.** The inspection adds all other files of the slot's directories, and the slot's other files that were written after the set before was begun. They are not judged by size, so an earlier turn's file cannot stand in for a part that the program gave up.

**Tests.** The scripts, the first also with `FORM=copy` and `FORM=link`.

**Cost.** Each inspection lists the slot's directories. A file that is heard of only in the first turns, or has a new name each time, can still have whole sets passed over.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `slot-directory-lacks-unchanged`.
