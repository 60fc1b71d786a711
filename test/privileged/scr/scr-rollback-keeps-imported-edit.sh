#!/bin/bash
# The user exports an SCR checkpoint, perturbs rank 0's file in the export, imports that, and tries it. The user then rolls back to the original.
# Wrong: Kedge's own copy of the imported file passes for the user's edit of the original, so rank 0 still restarts from the perturbed file.
# Right: after the rollback, both ranks read the original. CONTROL=1 keeps the file's length, which hides the bug.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
must checkpoint original state
id=$(kept id)
op export ../export || no_setup "the export"
if control; then printf modified; else printf perturbed; fi >../export/rank0/files/prefix/state.0
on "$K" import --force --edited ../export || no_setup "the import"
must restart state
[[ $(got) == *ed\ original ]] || no_setup "the import is not read"
op rollback "$id" || no_setup "the rollback"
scr restart state
[ "$(got)" = "original original" ] && right "the rollback gives the original"
wrong "after the rollback to the original, the ranks read: $(got)"
