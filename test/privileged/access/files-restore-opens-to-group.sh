#!/bin/bash
# A restart directory is open to a project's group alone (750 and 640). `kedge files` saves it, and restores it in the next run.
# Wrong: it comes back with those modes but the user's primary group, so every user of that group can read the checkpoint's files.
# Right (promise 10): nobody can read them who could not before. With CONTROL=1 the directory is closed to its group too.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/users.sh"
mine "mkdir restart; echo confidential >restart/state; chgrp -R $project restart; chmod -R o= restart"
control && mine "chmod -R g= restart"
run -- "$K" files save restart || no_setup "the save: $(cat "$T/log")"
[ -z "$(exposed confidential)" ] || no_setup "open from the start: $(exposed confidential)"
run -- "$K" files restore --delete restart
grep -q confidential restart/state || no_setup "the restore: $(cat "$T/log")"
[ -z "$(exposed confidential)" ] && right "the other user can read nothing"
wrong "after the restore, a user outside the group $project reads $(exposed confidential)"
