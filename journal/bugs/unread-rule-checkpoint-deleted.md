# A durable checkpoint that the rule names is deleted if its manifest cannot be read while an allocation starts

Script: `test/privileged/copies/unread-rule-checkpoint-deleted.sh`.

**Found by** a model, as a tester.

The class is LOSS, and the trigger is unusual: one directory of the store is unreadable or missing for a moment at the start of an epoch. It must be of the oldest period of a spacing, and that period must have a second kept checkpoint, such as a pin.

Promise 11 says that a file that is missing today is not taken to be destroyed, and promise 8 keeps the durable checkpoints that the rule names.

The rule is `2,100steps:2`, which keeps steps 100 and 200, and step 150 is a pin. The directory of step 100 cannot be read while the agents start. They drop it from the list at once, so `kedge verify` reports nothing lost, and they delete its whole files as soon as they can read them again.

The cause is in `catalog/terms.go`. An unread checkpoint has a record with step 0 and clock 0. The first loop of `line.firsts` allows for that, but the second does not: once `periods == term.Count`, it leaves out whatever fails `samePeriod(counted, k)`. `FindListed` now makes an old checkpoint unread for any error, and not only for a missing file.

Release 0.5.0 was not tried.

**Fix.** An unread checkpoint counts as one of the oldest period, unless one of an earlier period comes after it.

**Cost.** One that is really gone stays listed as lost until the rule has moved on by a period.
