# Frequent saves keep a checkpoint that the rule names from getting its second copy back

Script: `test/privileged/copies/saves-starve-rule-repair.sh`.

**Found by** a model that tested the system.

**Class:** LOSS. The trigger is unusual: some call is always open, the store is slow, and two disks fail far apart in time.

**Promise:** Promise 8 says that every checkpoint that it names keeps its two domains, and promise 1 that a saved one survives the loss of any one.

**How it shows:** Step 1000 waits for the store, and one of its holders comes back with an empty disk. The job then saves every second, with one rank a call ahead of the other. After 40 saves, step 1000 is still short of copies, and the loss of the other disk loses it. A pin is repaired in the same run.

**Cause:** `SaveGoesBefore` in internal/control/coordinator/attempts/attempts.go has every repair give way to an open call, unless the checkpoint is pinned. That assumes that the new checkpoint replaces the old, which is false for one that is owed to the store.

**Release 0.5.0** has it too.

**Fix.** A repair gives way only if the open call can take its checkpoint's place. It does not for one that the rule wants, or that ends a VeloC round. A large `--keep` had the same mistake, so a checkpoint that is going to stay on the nodes gives way only while it is the newest.

**Cost,** reasoned and not measured. Those repairs share the links with the saves. Nothing changes with the default `--keep` and rule.
