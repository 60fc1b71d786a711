# A lost checkpoint is listed as saved again whenever any node is down

Script: `test/privileged/copies/lost-listed-as-saved-again.sh`.

**Found by** a model that tested the system.

**Class:** WRONG, and minor. The trigger is unusual, since a checkpoint must first have lost both its holders. After that, any node's absence shows it.

**Promise:** Promise 1 says that Kedge calls a checkpoint saved when every shard has verified copies in two domains. The promises page also says that a pin whose nodes are away is listed as lost until they return.

**How it shows:** Both holders of an undrained pin return with empty disks, and it is listed as lost. A node that never held it then goes down, and its state becomes `saved`. Only a note says that a bundle is out of reach.

**Cause:** `Lost` in internal/control/coordinator/copies/health.go is false while `AnyAbsent` is true, even for a node that has already shown that it has no copy.

**Release 0.5.0** has it too.

**Suggested fix:** For the state in a list, remember that a checkpoint was not whole while every node was up, until a copy of it is reported.

**Fix.** None has been tried yet, and the script is expected to fail.
