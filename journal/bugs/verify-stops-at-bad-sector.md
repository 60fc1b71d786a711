# With no agents, one unreadable file made `kedge verify` hide the damage that it had found

Script: `test/privileged/store/verify-stops-at-bad-sector.sh`.

**Found by** a model, as a tester.

**Class.** It is a PROMISE. The trigger is an ordinary fault: an old store has a bad sector, and other damage.

**Promise.** `kedge verify` reads every copy, and exits with 7 if damage is left, and with 8 if copies were merely out of reach. Promise 2 says that Kedge stops calling a checkpoint durable once it finds a damaged file.

**How it shows.** The pin of step 10 has a changed byte, and a file of step 20 gives EIO. The command reads the pin, stops at step 20, and exits with 1. It neither prints nor records the damage of the pin, which stays durable, and it never reads step 30. With the EIO alone, the status is also 1, and not 8. If both manifests of a checkpoint give EIO, it is 7, with "is lost".

**Cause.** `Checkpoint.Verify` in internal/ops/stored/stored.go returns any other error than damage, and `verifyStore` in internal/ops/console/verify.go then drops all its findings.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Make a failed read a finding with `Unread` set, as the leader does, and go on. Log only the findings that are damage.

**Fix.** A failed read is a finding that is marked as unread, as it is under a leader, and the command goes on. Only damage is logged.

**Test.** The script, which failed before the fix.

**Cost.** If the store goes down meanwhile, each checkpoint is tried in turn before the command fails.
