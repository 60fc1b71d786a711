# The relaunch after a refused ofstream accepts it, and the job ends with 11 of 201 rows

A model that tried to break [the rules for outputs](../where-saved-rows-are.md) found it, on the real programs. No release had it.

**How it showed.** A model saved step 0, and then opened an unflushed `ofstream`. It was refused, but each relaunch saved on until the buffer spilled. The job ended with 0, and 11 of 201 rows.

**Cause.** A resumed run trusted an unused stream, in the belief that the run before had passed with it open.

**Fix.** Trust now needs evidence, which the mark carries: a C stream has been seen to write that output, or one from before it was named. If a trusted descriptor moves with its stream unused, the job gives up.

**Test.** `test/privileged/outputs/relaunch-accepts-refused-ofstream.sh` failed before the fix.

**Cost.** A C++ program that upgrades, and whose C stream has no row by its first checkpoint, needs the declaration.

**Elsewhere.** A program that writes early outputs with stdio, and a later one with an unflushed `ofstream`, is refused only when that first spills. The message says that earlier checkpoints may lack rows.
