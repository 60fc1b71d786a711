# A restored directory was open to another group

Script: `test/privileged/access/files-restore-opens-to-group.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `kedge files restore` gives a directory of a project's group (750, 640) back with those modes and the primary group. Users outside the project read the checkpoint.

**Cause,** by the finder's reading. internal/ops/archive/tree.go:122; the tree has no group or ACL.

**Fix.** The checkpoint has each file's group and ACL, and `internal/base/rights` gives them back. Where it cannot, as for a checkpoint of 0.5.0, the group keeps only what others may do too. It costs one more system call for each file of a save. NFSv4's own ACLs are not carried.
