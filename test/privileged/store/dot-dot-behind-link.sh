#!/bin/bash
# A script restores ../restart with `kedge files`, runs a round of its model, and saves that directory. For the second run
# the user enters the same working directory through a symbolic link, as from a home directory. The third is like the first.
# Wrong: Kedge takes ../restart from the link's place, and the model from the real one. The second run confirms a save of a directory
# that the model never touched, and the third run's restore deletes that round's work.
# Right: every confirmed round is there, or the second run is refused. With CONTROL=1 no link is used.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
mkdir -p home scratch/run scratch/restart; ln -s ../scratch/run home/run
cat >scratch/run/round <<'END'
at=$(kedge files restore --delete ../restart)
echo "$1" >>../restart/state
kedge files save --after "$at" ../restart
END
round() { (cd "$1" && run -- sh -e round "$2" </dev/null); }
way=home/run; control && way=scratch/run
round scratch/run 1 || no_setup "the first run"
round $way 2 || { control && no_setup "the second run"; right "refused"; }
round scratch/run 3 || no_setup "the third run"
rounds=$(xargs <scratch/restart/state)
[ "$rounds" = "1 2 3" ] && right "every round is there"
wrong "three runs gave 0 and a durable checkpoint, and the state has the rounds $rounds"
