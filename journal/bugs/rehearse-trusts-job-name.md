# A rehearsal left an srun unguarded that had the name of one of Kedge's steps

Script: `test/privileged/rehearse/rehearse-trusts-job-name.sh`.

**Found by** a model, from a lead.

**How it showed.** A script's `srun --job-name=kedge-rehearsal` appended to a real log, and the verdict was EXACT. An srun that was itself the rehearsed command stayed guarded.

**Cause.** Kedge's own steps were known by their names.

**Fix.** They are known by their eleven fixed options, in order, which nobody gives by accident. The guard is against mistakes, and not against a job that means to get out.

**Test.** The script, which failed before the fix.

**Cost.** None.
