# A rehearsal refused a result that no crash could lose

Script: `test/e2e/rehearse/rehearse-refuses-result-after-set.sh`. A model found it, as a tester.

**How it showed.** A right watched model with no `--done` writes `mean.month5` just after `restart.500`. The verdict was `NOTHING PROVEN`, and 0.7.0 said `EXACT`.

**Cause.** The resumed job had to write every named file that is younger than its set. But such a set is saved only once two later ones are begun.

**Fix.** With labels and no `--done`, a file is excused if the unbroken run finished it before its next set. The resumed job must write another of the same series, or one that it drops would pass.

**Test.** The script, which failed before the fix, and three cases of `TestExactNeedsEachFact`.

**Cost.** Such a model passes even if it skips its first result after a resume. The killed run has always left that file.
