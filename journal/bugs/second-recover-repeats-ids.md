# IDs fall after a second `kedge recover`, since each unpin has put the job a minute ahead of the clock

Script: `test/privileged/launch/second-recover-repeats-ids.sh`.

**Found by** a model, as a tester.

**Class.** It is a PROMISE. The trigger is unusual: a backup is put back twice within a short time, with the advised unpins in between.

**Promise.** Promise 5 says that IDs only increase, and the changelog says that they do not come again after `kedge recover`. The limits say only that it goes by the clock in minutes.

**How it shows.** After a recover and 30 unpins, the job saves the ID 537863000000001. In a later minute the backup is put back and recovered again, and the job saves 537834000000001 on an empty disk.

**Cause.** `epochAt` in internal/control/epoch/doubt.go assumes that a job begins far fewer epochs than one a minute. But each command with no agents claims one.

**Release 0.5.0.** It has the bug too, even with no unpins.

**Suggested fix.** Let a command that gives out no ID, such as a pin, an unpin or `kedge keep`, stay in a vacant epoch.

**Fix.** None has been built, and the script is expected to fail. A finer clock does not fit into the 23 bits of an epoch. A command that stayed in a vacant epoch could no longer be told from its rival by the log's claims, so that needs a design of its own.

Another model weighed a claim that keeps the vacant epoch's number, and has a nonce of its own. `Append` would still fence a rival by that nonce. But a number would then name several epochs, in the log's list and in each record's ancestry, which decide whose history a checkpoint is. It was not built. It would not end the bug either, since a few starts of the agents in one minute outrun the clock too.
