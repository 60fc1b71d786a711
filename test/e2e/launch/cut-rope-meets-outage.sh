#!/bin/bash
# The connection from `kedge run` to one agent ends while both live. Later the store is away for a while.
# Wrong: that agent cannot find the leader for one question, and leaves under its ranks, so the job fails.
# Right (docs/reference/faults.md): the job computes and saves on through an outage of the store. With CONTROL=1 no connection ends.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
cat >"$T/shell" <<END
case "\$1 \$2" in a2*"'agent'"*) exec "$K" local shell --dir "$T/hosts" "\$@" < <(read -r beat; echo "\$beat"; echo \$BASHPID >"$T/rope"; exec cat) ;; esac
exec "$K" local shell --dir "$T/hosts" "\$@"
END
run_flags=(--store "$S" --shell "bash $T/shell")
large a
save_up_to a 2
await test -s "$T/rope"
control || kill "$(cat "$T/rope")"
save_up_to a 3
mv "$S" "$S.away"
within $(control && echo 25 || echo 75) said a 'lost a2'
mv "$S.away" "$S"
! said a 'lost a2' || wrong "the agent has left under its ranks: $(tail -n 8 a.log)"
save_up_to a 4
right "the job went on"
