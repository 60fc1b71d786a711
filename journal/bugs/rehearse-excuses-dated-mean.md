# A rehearsal excused a lost mean that bore the checkpoint's step

Scripts: `test/e2e/rehearse/rehearse-excuses-dated-mean.sh` and `rehearse-excuses-watched-mean.sh`. A model found it, as a tester.

**How it showed.** A model drops its first mean after each resume, and names each mean for the day at which its window begins. The verdict was `EXACT`.

**Cause.** A file that only the killed run had written was excused if it bore the checkpoint's step.

**Fix.** A job that calls Kedge has no such excuse, since a crash just after the call loses any file that follows it. That needs [the true time of the call](rehearse-late-by-rounding.md).

**Test.** The first script, and a case of `TestExactNeedsEachFact`. Both failed before the fix.

**Cost.** A program that writes a step's named results after its checkpoint gets 22, whatever their names.

Watched jobs [lost the same excuse later](rehearse-excuses-watched-mean.md).
