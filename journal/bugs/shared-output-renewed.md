# Ranks that shared an output destroyed it as they renewed it

Script: `shared-output-renewed.sh`. A model that reviewed the launcher's fixes found it. It came with [the renewal of outputs](thawed-rank-appends.md), and was never released.

**How it showed.** Four ranks appended to one file, and each protected it, which 0.3.0 had allowed although the header asks for one writer. After a killed `kedge run`, the restore failed, and a third of the file was gone for good.

**Cause.** Each rank made its copy under the same temporary name, after deleting what it found there. One then renamed another's half-made copy over the output, and
the launch's failure ended the rank that was filling it. With names of their own, a slow rank would still have replaced the file that a quick one had opened.

**Fix.** A launch renews a file once. `KEDGE_RENEW_OUTPUTS` holds a random number for the launch, which is part of the copy's name. The rank that creates that name fills the
copy, and notes that in `.NAME.kedge-cuts`. The others wait until the name has gone, and read the note. A lock was rejected, since some parallel file systems
have none, and a frozen node would keep one. The name now starts with `.kedge-`, so no `--output` pattern matches it.

**Tests.** The script, and `TestALaunchRenewsAnOutputOnce`.

**Cost.** `.NAME.kedge-cuts` gains `copy` lines, which earlier releases pass over. A script with many runs now copies each output once, and not at each run.
