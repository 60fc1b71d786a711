# With no agents, an unpin deleted the only whole checkpoint if the newer one was cut short

Script: `test/privileged/store/unpin-deletes-only-whole-checkpoint.sh`.

**Found by** a model, as a tester.

**Class.** It is a LOSS. The trigger is unusual: every later checkpoint that is kept has a file that was cut short, which takes one file under a rule of 1.

**Promise.** Promise 8 says that a lost checkpoint does not count towards those that are kept. `kedge unpin --help` says that one among the newest stays.

**How it shows.** The store has a pin of step 10, and step 20, whose file has become empty. `kedge unpin` deletes step 10 with status 0, and nothing can be restored or exported. If the file is missing instead, step 10 is spared. `kedge keep 1 --yes` spares it in the case of the empty file too.

**Cause.** `dispensable` in internal/control/epoch/visit.go goes by the log alone. `Sweep` in internal/format/ledger/sweep.go then looks for a whole successor only by the names of its files, since it checks their ends only for tombstones that came with the claim.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Give `dispensable` the same test of wholeness that `Visitor.Do` gives to `kedge keep`.

**Fix.** An unpin asks retention with the same look at the files as `kedge keep`. A checkpoint that cannot be looked at does not count as whole.

**Test.** The script, which failed before the fix.

**Cost.** With no agents, an unpin reads the end of each kept file.
