# A job that saved its last step twice and then crashed was relaunched for ever

Script: `same-step-for-ever.sh`. A model that reviewed the launcher's fixes found it.

**How it showed.** Each launch restored step 5, saved it twice and crashed. `--max-failures` never took effect.

**Cause.** Two new checkpoints counted as progress whatever their steps, for the sake of programs that give every checkpoint the same step.

**Fix.** Kedge cannot tell the two apart, so it allows ten times `--max-failures` such crashes, as it does lost nodes. A new step starts the count again.

**Tests.** The script, and `TestSavingOneStepAgainAndAgainIsNoProgressForEver`.

**Cost.** A program whose step never changes is given up, with status 70, after 30 crashes in one `kedge run`. The same command resumes it.
