# A line that matched no mark was saved with the set before it

Test: `TestALineThatMatchesNoMarkIsNotSavedWithTheSetBeforeIt`, in `test/launch`.

**How it showed.** `TestAFlushedOutputWhoseMarkMatchesNothingIsNotCutAtItsEnd` failed once in CI. With `--output-flushed` and a mistaken mark, set 2 was saved with the line of step 3.

**Cause.** New lines were held against only the sets before the newest one at the time when they were first seen. The test writes a line and its set within a millisecond, so the watcher nearly always saw both. If it saw the line first, as it would with a real model, the set before that line counted as the newest, and passed.

**Fix.** The lines are also held against that newest set, if they were written after it. A header that comes late costs at most one more set.
