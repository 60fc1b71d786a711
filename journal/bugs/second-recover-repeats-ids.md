# IDs fell after a second `kedge recover`, since each unpin had put the job a minute ahead of the clock

Script: `test/privileged/launch/second-recover-repeats-ids.sh`.

**Found by** a model, as a tester.

**Class.** It is a PROMISE. The trigger is unusual: a backup is put back twice within a short time, with the advised unpins in between.

**Promise.** Promise 5 says that IDs only increase, and the changelog says that they do not come again after `kedge recover`. The limits say only that it goes by the clock in minutes.

**How it shows.** After a recover and 30 unpins, the job saves the ID 537863000000001. In a later minute the backup is put back and recovered again, and the job saves 537834000000001 on an empty disk.

**Cause.** `epochAt` in internal/control/epoch/doubt.go assumes that a job begins far fewer epochs than one a minute. But each command with no agents claims one.

**Release 0.5.0.** It has the bug too, even with no unpins.

**Suggested fix.** Let a command that gives out no ID, such as a pin, an unpin or `kedge keep`, stay in a vacant epoch.

**Fix.** A command that gives out no ID takes the number of a vacant epoch again, if that has given out none either. It is still a claim with a nonce of its own, so it fences its rivals as before. This had been turned down, since one number then names several epochs. But the log and the records look epochs up by nonce, and none of these has a record. [Another file](../epochs-and-the-clock.md) has the rest, and what is left.

**Test.** The script, which failed before the fix.

**Cost.** None.
