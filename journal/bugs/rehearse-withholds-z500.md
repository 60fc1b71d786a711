# A rehearsal took away a result whose name had the set's number

Script: `test/e2e/rehearse/rehearse-withholds-z500.sh` and `rehearse-withholds-unnamed-z500.sh`. A model found it, as a tester.

**How it showed.** A right watched model reopens `z500.dat` when it resumes from set 500. The verdict was `BAD RESTART`, and 0.7.0 said `EXACT`.

**Cause.** [The fix for half a set](rehearse-passes-half-a-set.md) withheld every recent file that bears the label, even a named result. The job wrote no later set, so it got no second try.

**Fix.** What `--compare` names is never withheld. Nor is a file that the unbroken run still writes after its next set.

**Other designs.** To try again whenever the job fails without a file that it keeps would pass a model that cannot start without its unwatched ice. None of that job's checkpoints could be used after a purge.

**Test.** Both scripts failed before the fix.

**Cost.** An unwatched restart file that `--compare` matches is taken for a result, as in 0.7.0. A job that needs an unnamed result to write its later sets gets `BAD RESTART`, with the advice to name it.
