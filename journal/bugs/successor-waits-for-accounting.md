# A successor waited for Slurm's database for ever

Script: `test/privileged/slurm/successor-waits-for-accounting.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** The nodes could not reach `slurmdbd`. A successor held its whole allocation idle, with nothing in its log.

**Cause.** A refused connection of `sacct` was taken for a controller that is away, which is waited for without limit.

**Fix.** The question to accounting has a deadline, and the wait is logged. After it, the successor acts as at a site with no accounting.
