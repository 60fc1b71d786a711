# A time of day in a pointer passed for a set's label

Script: `test/bugs/review/pointer-has-time-of-day.sh`. A model that tested `kedge run` found it, and another showed that [an earlier fix](watch-pointer-names-next.md) covered only some forms. 0.3.0 has it too.

**How it showed.** The set 8 came back with the pointer `2027-01-08 13:10:08 checkpoint 7`. The job ended with 0, and its output had step 8 twice.

**Cause.** Versions were ranked by how often they held the label, whenever they were written.

**Fix.** A version that is heard of while its set is the newest, and has the label in a new place, wins over all that are no more like a file's name.
So a pointer that follows its set may hold any other numbers.

**Test.** The script, and `TestAPointerThatFollowsItsSetMayHoldAnyOtherNumbers`.

**Cost.** None that is known.

**Not covered.** A pointer that lags a whole set behind, or comes well before its set, can still be mistaken if it has the bare label and other small numbers. One that has the file's name cannot.
