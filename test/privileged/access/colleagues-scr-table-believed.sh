#!/bin/bash
# In an SCR job's prefix, the table .kedge-placed and a changed restart file belong to a colleague.
# Wrong: on that table's word, the restart takes the file for the owner's edit of the checkpoint, and reads it.
# Right (promise 10): it is refused by name, and the job resumes once the owner has removed it. With CONTROL=1 the colleague has nothing there.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
must checkpoint original state
if ! control; then
  printf colleagues >state.0
  chown 61002 state.0 .kedge-placed || no_setup "chown"
  scr restart state
  [[ $(got) != *colleagues* ]] || wrong "the ranks read $(got)"
  grep -q '.kedge-placed belongs to another user' "$T/said" || wrong "the table is not named"
  rm .kedge-placed
fi
scr restart state
[ "$(got)" = "original original" ] || wrong "the ranks read $(got)"
right "the ranks read their checkpoint"
