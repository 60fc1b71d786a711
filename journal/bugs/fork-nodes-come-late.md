# A restore from a backup did not wait for the allocation's other nodes

Script: `test/privileged/store/fork-nodes-come-late.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The job resumes from the backup while two of `--nodes 4`, which have later work, have yet to join.

**Cause,** by the finder's reading. control/coordinator/fleet/absences.go:63.

**Fix.** An allocation's first restore waits for all of `--nodes`, even if every node of the store's roster is up.

**Test.** The script, which fails on 0.5.0.

**Cost.** If a new node never comes, the first restore waits out `--restore-wait`.

**Elsewhere.** A store with no save still waits for no node. Nor does a hand-over wait: it is no backup, and the simulation showed one taking 8.5 s to resume.
