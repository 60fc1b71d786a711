# A rehearsal took away a result that the job read months later

Script: `test/e2e/rehearse/rehearse-withholds-yearly-input.sh`. A model found it, as a tester.

**How it showed.** A right watched model corrects its state from all of its named means. The verdict was `BAD RESTART`.

**Cause.** One mean was withheld, and a job whose later sets differ gets no second try.

**Fix.** [What `--compare` names is never withheld](rehearse-withholds-z500.md). That account has the cost.

**Test.** The script failed before the fix.
