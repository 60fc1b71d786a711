#!/bin/bash
# An output is open to a project's group alone (640). The job is rolled back, and resumes.
# Wrong: the rows that are cut go to a file of mode 640 with the user's primary group, which every user of that group can read.
# Right (promises 10 and 15): nobody can read them who could not before. With CONTROL=1 there is no rollback.
. "$(dirname "$0")/../../lib/lib.sh"
build private-writer.c
. "$HERE/users.sh"
(umask 077; NAMED=1 run -- ../model 2) || no_setup "$(cat "$T/log")"
mine "chgrp $project stats.txt*; chmod 640 stats.txt*"
[ -z "$(exposed confidential)" ] || no_setup "open from the start: $(exposed confidential)"
control || op rollback "$(id_of 1)" || no_setup "the rollback"
NAMED=1 run -- ../model 3 || no_setup "$(cat "$T/log")"
[ -z "$(exposed confidential)" ] && right "the other user can read nothing"
wrong "after the restore, a user outside the group $project reads $(exposed confidential)"
