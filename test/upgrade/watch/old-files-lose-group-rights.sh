#!/bin/bash
# OLD is release 0.5. It saves a project's directory, of mode 2775, with `kedge files`. Its files are open to the project's group alone. The new release restores it, and the job writes a file.
# Wrong: with no word, the directory comes back as 755 with no setgid bit, and the files as 600. So the project loses them, and the job's next file gets the user's primary group, which can read it.
# Right: the modes are as they were saved. With CONTROL=1 the new release saves too.
. "$(dirname "$0")/../../lib/lib.sh" run
chgrp 61200 . && chmod 2775 . || no_setup "no group"
first=${OLD:?}/bin/kedge
! control || first=$K
K=$first run -- sh -ec '$K files restore state; mkdir -m 775 state; umask 007; echo 1 >state/a; $K files save state' || no_setup "the first run"
modes() { stat -c '%n %a %g' state state/a | xargs; }
before=$(modes)
run -- sh -ec '$K files restore state; umask 007; echo 2 >state/b; $K files save state' || no_setup "the second run"
[ "$(modes)" = "$before" ] && right "the modes are as they were saved"
wrong "saved as \"$before\", restored as \"$(modes)\", and the next file is $(stat -c '%a with the group %g' state/b)"
