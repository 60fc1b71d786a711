# A store that hung switched `--node-wait` off

Script: `test/e2e/launch/hung-store-keeps-donor.sh`. A model found it in a review of release 0.7.0.

**How it showed.** A job had been handed over, its heir had died, and the store hung. The old allocation held its nodes until its time limit.

**Cause.** The supervising loop took the time that it spent reading the store for a suspension of its own, which excuses every wait.

**Fix.** [The store is read beside the loop](../one-ending.md), and sleep has a timer of its own.
