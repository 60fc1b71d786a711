# A rehearsal excused a lost mean that came after the next set

Script: `test/e2e/rehearse/rehearse-excuses-label-after-next-set.sh`. A model found it, as a tester.

**How it showed.** A watched model writes `mean.5` after `restart.6`, and skips that mean after a resume. The verdict was `EXACT`, and 0.7.0 said `NOTHING PROVEN`.

**Cause.** A file with the restored set's label was excused whenever it was written.

**Fix.** As in 0.7.0, it must also precede the next set, and the resumed job must continue its series.

A first try went by the date of the next checkpoint alone. That is the date of its `--done` file, so the script passed only when the two files had one tick of the clock.

**Test.** The script, which failed before the fix, and three cases of `TestExactNeedsEachFact`.

**Cost.** A watched job gets 22 if such a file has no later one whose name differs only in numbers, as in 0.7.0.
