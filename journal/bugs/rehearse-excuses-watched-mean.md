# A rehearsal excused a result that followed the --done file

Script: `test/e2e/rehearse/rehearse-excuses-watched-mean.sh`. A model found it, as a tester, with [the same for jobs that call Kedge](rehearse-excuses-dated-mean.md).

**How it showed.** A watched model writes `mean.5` between sets 5 and 6, and skips it after a resume from set 5. The verdict was `EXACT`.

**Cause.** A file that only the killed run had written was excused if it bore the set's label. That was meant for a model that writes `mean.5` just after `done.5`, and the two differ only in the delay.

**Fix.** The excuse is gone, because neither model is exact. Once `done.5` is there, set 5 can be saved, and a crash before the mean is whole loses it. The excuse had been kept because the user cannot change such a model. But the user can leave out `--done`, and a set is then saved only after the next is begun. The verdict says so.

**Test.** The script, which failed before the fix, and two cases of `TestExactNeedsEachFact`.

**Cost.** A model that writes a named result after its `--done` file now gets 22.
