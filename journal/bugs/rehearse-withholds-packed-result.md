# A rehearsal took away a result that the job was about to pack

Script: `test/e2e/rehearse/rehearse-withholds-packed-result.sh`. A model found it, as a tester.

**How it showed.** A right watched script packs each named mean during the next interval. The verdict was `BAD RESTART`.

**Cause.** The mean was withheld, and a job that fails before its next set gets no second try.

**Fix.** [What `--compare` names is never withheld](rehearse-withholds-z500.md). That account has the cost.

**Test.** The script failed before the fix.
