# A part that was written rarely ended the job

A model that checked the fixes to watched sets found it.

**How it showed.** A program wrote `ocn.STEP` at every step and `ice.STEP` at every thirtieth. Kedge ended it after a minute. Release 0.3.0 ran it.

**Cause.** A set now waits for each writer to go on, so the first whole one was not yet saved when the incomplete ones were counted. Later, 16 of them ended any job.

**Fix.** Once a set has been complete, incomplete ones count only after two of the longest periods seen and 16 more. Until a period is known, 744 sets stand in for it.

**Test.** `TestAPartThatIsRareEndsNoJob` and `TestAPartThatStopsEndsTheJob`. The real case takes 90 s, and was run before and after the fix.

**Cost.** A part that stops for good right after a launch ends the job much later. The log names each set that lacks it.
