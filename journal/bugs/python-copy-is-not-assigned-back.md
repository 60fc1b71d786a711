# A Python model that loads into a copy goes on from its first values

Script: `test/e2e/python/python-copy-is-not-assigned-back.sh`. A model found it, and it was long listed as a mistake that Kedge cannot notice.

**How it showed.** It loads into `part = u[mask]`, never assigns that back, and ends with 0 and a wrong sum.

**Cause.** The library fills the array that it is given.

**Why it is open.** [The earlier account](python-loads-into-copy.md) has two programs that make the same calls with the same values, of which one is right, and the refusal that was built and stopped both. Its script shows that a rehearsal finds the mistake. This one shows the fault itself.
