# A job that polled for durability stopped saving while the store was away

Script: `test/privileged/copies/outage-after-poll-stops-saves.sh`. A model found it on the real programs. No release had it.

**How it showed.** The store went away just after a checkpoint that the rule names became durable. A job that asked after each call whether it was durable saved three more, and then none.

**Cause.** The gate keeps that checkpoint's copies, and takes the drain's room instead. But one poll made the drain final, and a final drain was never left.

**Fix.** `LeaveDrain` leaves a final drain too while the store fails.
