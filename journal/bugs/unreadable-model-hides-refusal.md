# The refusal of a model whose environment cannot be read is forgotten

Script: `test/privileged/launch/unreadable-model-hides-refusal.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG, and minor. The trigger is unusual: a program of mode 711, and a script with no `set -e`.

**Promise:** R1: `kedge run` exits with 0 only if the job finished.

**How it shows:** The second run of the script is refused at step 10 of 30, and the status is 0. With mode 755 it is 70. The journal names this as a cost of outside-refusal-fails-job, but the known issues do not list it.

**Cause:** `WasLaunched` (base/rankenv/lone.go) is false if `/proc/PID/environ` cannot be read.

**Regression:** Yes, from c0539ea3, whose parent gives 70. Release 0.5.0 fails too.

**Fix.** A refusal is dropped only if the environment was read, and lacks `KEDGE_LAUNCH`.

**Test.** The script, which failed before the fix.

**Cost.** If the owner starts another unreadable program on one of the job's nodes, and that is refused, the job gets 70.

**Elsewhere.** `WasToStartRanks` reads the same file, but only to refuse a program early.
