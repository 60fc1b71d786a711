# A purged month stopped a campaign

Script: `test/e2e/workflow/purged-month-stops-legs.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0.

**How it showed.** Scratch purged an old month of the rule, which the archive had. Every later leg gave 7 until a person gave that month up.

**Cause.** The fix of [lost-month-gives-0](lost-month-gives-0.md) made every finish answer for every month.

**Fix.** A leg answers for what it has saved itself. A month that was durable before it began is named in its log. A run with no `--leg` and `kedge drain --wait` still fail for it.

**Cost.** A tool that reads only the status does not learn of that loss.
