# The lease misses an output whose directory does not exist yet

Script: `test/bugs/review/lease-skips-missing-directory.sh`. A model that tested [the lease](../fence.md) found it. It is open, and 0.3.0 has no lease.

**How it showed.** A program made its output's directory only when it first wrote. A rank that was cut off before that emptied the next launch's file, and the job ended with 0.

**Cause.** A missing directory gets no claim, and the old rank takes that for a sign that it is current.

**Why it is open.** No fix was built. Both sides should use the nearest directory that exists.
