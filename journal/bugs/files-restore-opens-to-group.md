# files-restore-opens-to-group

Script: `test/privileged/access/files-restore-opens-to-group.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `kedge files restore` gives a directory of a project's group (750, 640) back with those modes and the primary group. Users outside the project read the checkpoint.

**Cause,** by the finder's reading. internal/ops/archive/tree.go:122; the tree has no group or ACL.

**Fix.** None has been tried yet, and the script is expected to fail.
