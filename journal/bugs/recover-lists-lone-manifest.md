# Recover lists a checkpoint that has one copy of its manifest

Script: `recover-lists-lone-manifest`. A model that tested [the fix for an old log's last drain](old-log-hides-finished-drain.md) found it. Since that fix, a plain crash is enough.

**How it shows.** The agents die between the two copies of step 20's manifest, and the operator runs `kedge recover`. Step 20 is listed as durable. New agents and `kedge drain --wait` do not write the second copy,
so `kedge verify --store-only` exits with 7, against promise 2. The data is whole. The script passes just before that fix, and with release 0.3.0, where the agents finish the drain.

**Cause.** `finishedUnlogged` was content with one copy, and `relist` neither wrote the other nor marked it as missing.

**Fix.** `finishedUnlogged` writes the second copy first. If it cannot, it leaves the drain to the agents.

**Test.** The script, which failed before.

**Cost.** None is known.
