# A crash in the first round after a takeover left no version of all names

Script: veloc-takeover-half-round. A model that followed up a tester's lead wrote it.

**How it showed.** A job read version 100 of two names from `persistent`, saved version 110 of one, and crashed. Every later launch asked for 100 and failed.

**Cause.** Once Kedge had a name, it never looked for that name in `persistent`.

**Fix.** It does so for exactly the version that this run has found there for a name that Kedge does not have. So a program that merely rejects Kedge's versions still never falls back to `persistent`.

**Test.** The script, which failed before.

**Cost.** The half round is pinned. The program must ask for the other name before it asks for the older version, as it does to learn which that is.
