# A watched output got rows twice if the model printed a time with no zero before the point

Script: `test/privileged/watch/watch-time-without-zero-doubles-rows.sh`.

**Found by** a model that tested the system.

**Class.** WRONG. The trigger is an ordinary fault, while the saved set's time is below 1.

**Promise.** Promise 14: a restore cuts each output before its first record with a later label. watch.md says that a time is a date or a decimal number.

**How it shows.** gfortran's `F0.1` prints .8, .9 and 1.0. A model with that format has the mark `Time = {time}`, and is restored to its set of 0.8. The restore keeps the row of .9, and cuts before 1.0. The resumed model writes .9 again. The job ends with 0 and says nothing. A real Fortran program gave the same result as the script's model.

**Cause.** The expression for `{time}` in `markExpressions`, in internal/launch/watched/records.go, needs a digit first. So those lines count as part of the header.

**Release 0.5.0** has it too.

**Suggested fix.** Let a time in a mark begin with a point or a plus sign, and end with a point.

**Fix.** A mark's time may begin with a point or a plus sign, and may end with a point, as Fortran prints them. A `*` takes a whole row of dots, so that `time....5` is still 5.

**Test.** The script, which failed before the fix.

**Cost.** None.
