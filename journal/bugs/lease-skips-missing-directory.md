# The lease missed an output whose directory did not exist yet

Script: `lease-skips-missing-directory.sh`. A model that tested [the lease](../fence.md) found it. 0.3.0 has no lease.

**How it showed.** A program made its output's directory only when it first wrote. A rank that was cut off before that emptied the next launch's file, and the job ended with 0.

**Cause.** A missing directory got no claim, and the old rank took that for a sign that it was current.

**Fix.** [The claim's place](../fence.md#where-the-claim-lies) no longer depends on which directories exist. The nearest one that exists would not do, since the two launches look at different times.

**Tests.** The script, and `TestARankIsHeldHoweverTheWayToItsOutputIsMade`.

**Cost.** That of [the other fix](lease-misses-later-directories.md).
