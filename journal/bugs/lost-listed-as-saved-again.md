# A lost checkpoint is listed as saved again whenever any node is down

Script: `test/privileged/copies/lost-listed-as-saved-again.sh`.

**Found by** a model that tested the system.

**Class:** WRONG, and minor. The trigger is unusual, since a checkpoint must first have lost both its holders. After that, any node's absence shows it.

**Promise:** Promise 1 says that Kedge calls a checkpoint saved when every shard has verified copies in two domains. The promises page also says that a pin whose nodes are away is listed as lost until they return.

**How it shows:** Both holders of an undrained pin return with empty disks, and it is listed as lost. A node that never held it then goes down, and its state becomes `saved`. Only a note says that a bundle is out of reach.

**Cause:** `Lost` in internal/control/coordinator/copies/health.go is false while `AnyAbsent` is true, even for a node that has already shown that it has no copy.

**Release 0.5.0** has it too.

**Fix.** A leader goes on listing a checkpoint as lost until it is whole. That alone would end with the leader, which may be the very node that goes down. So it also lists one as lost if a bundle has no source, and none of the holders that its record names is away. Deleting still goes by the old, stricter rule.

**What remains.** If those holders were of an earlier allocation, a new leader lists the checkpoint as saved and out of reach, until all of its nodes are up. One of them may have got a copy by repair.
