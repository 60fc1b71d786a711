# A restore took the other slot's unchanged files away for good

Scripts: `other-slot-loses-unchanged`, `other-slots-lost-with-storage` and `rehearse-slots-with-settings`. A model that tested the clients found the first. Rank 1: two crashes, or two allocations. 0.3.0 gives a wrong result too.

**How it showed.** Under `--watch 'ckpt{slot}'`, each slot's directory has a file of settings that was put there before the job. The first restore took `ckptA`, and moved every file of `ckptB` aside.
The program wrote its state there again, but not the settings, so the next checkpoint of `ckptB` lacked them. After a second crash the program went on with its defaults, and the job ended with 0 and a wrong result.

**Promise.** Killing never costs a right answer; promise 3; "A directory that matches stands for all the files and links in it".

**Cause.** The fix of `slot-directory-lacks-unchanged` saves the unchanged files of the chosen slot only, and its test has one crash. `staleSince` (watched/putback.go) moves aside all files of every other slot,
also those that no launch has written.

**Fix.** A set is saved with the files in the other slots' directories that are as the launch found them. Such a file cannot be newer than the set, so no clock and no count of turns is asked.
Parts that the set itself has are left out, so a third slot's old state is still moved aside. The restore is unchanged, and the record has no new field.
Only to leave those files in place would not have helped on another node's own storage, which the second script shows.

Two readers of a checkpoint had to pass over the added files. To read another slot's settings does not show that a program has resumed. And `kedge rehearse` matches files by their path without the slot,
so with the first part of the fix alone it called a right job NOT REPRODUCIBLE.

**Tests.** The three scripts, which fail without the fix, and `standing_test.go`. As it was found, the first script wrote two sets with no pause after each relaunch. In half of the runs, with or without the fix,
Kedge then miscounted the sets, probably since both had one time, and the script could not be set up. It now pauses after every set.

**Cost.** Each checkpoint holds every slot's unchanged files, also those of a directory that matches the pattern and never takes a turn. `leftover-slot-state-wins` and `other-slots-fill-staging` have since narrowed that.
A checkpoint from before the fix still lacks these files. So does one whose launch wrote them itself in its first turns; the later sets are then passed over, as `slot-directory-lacks-unchanged` says.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `rehearse-slots-with-settings`, `other-slot-loses-unchanged`, `other-slots-lost-with-storage`.
