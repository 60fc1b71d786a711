# fork-nodes-come-late

Script: `test/privileged/store/fork-nodes-come-late.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The job resumes from the backup while two of `--nodes 4`, which have later work, have yet to join.

**Cause,** by the finder's reading. control/coordinator/fleet/absences.go:63.

**Fix.** None has been tried yet, and the script is expected to fail.
