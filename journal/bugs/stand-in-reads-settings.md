# A script's sbatch failed on a bad KEDGE_CONFIG

A model that tested `kedge run` listed it as a lead.

**How it showed.** A job's script set `KEDGE_CONFIG` to a file that was not there, and its `sbatch` failed.

**Cause.** The stand-ins for `sbatch` and `srun` are commands of `kedge`, and every command read the file.

**Fix.** A command that takes no flags does not read it, and passes the variable on as it is.

**Test.** `TestACommandThatOnlyPassesOnItsWordsReadsNoFile`, which failed before. **Cost.** None.
