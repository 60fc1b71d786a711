# Recover lists a checkpoint that has one copy of its manifest

Script: `core/recover-lists-lone-manifest`. A model that tested [the fix for an old log's last drain](old-log-hides-finished-drain.md) found it. Since that fix, a plain crash is enough. **It is open.**

**How it shows.** The agents die between the two copies of step 20's manifest, and the operator runs `kedge recover`. Step 20 is listed as durable. New agents and `kedge drain --wait` do not write the second copy,
so `kedge verify --store-only` exits with 7, against promise 2. The data is whole. The script passes just before that fix, and with release 0.3.0, where the agents finish the drain.

**Cause.** `finishedUnlogged` is content with one copy, and `relist` neither writes the other nor marks it as missing.

**A possible fix.** Call `ledger.MendManifest` in `relist`.
