#!/bin/bash
# A job is to move to two new hosts with --take-over. The remote shell that starts one of their agents dies, once. Its host stays well.
# Wrong: the new `kedge run` never starts that agent again, and says nothing. It idles for --node-wait, and the job does not move.
# Right: the agent is started again and the job moves, or else the new `kedge run` soon ends and says why.
# CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
cat >"$T/shell" <<END
#!/bin/bash
[ "\$1" = d ] && rm "$T/doomed" 2>/dev/null && exec timeout -s KILL 0.01 "$K" local shell --dir "$T/hosts" "\$1" "sleep 1; \$2"
exec "$K" local shell --dir "$T/hosts" "\$@"
END
run_flags=(--store "$S" --shell "bash $T/shell" --ranks 2)
build counter.c job/model
export EVERY=10 AGREE=$T
has_ended() { [ "$(jobs -rp | wc -l)" -lt 2 ]; }

"$K" run "${run_flags[@]}" --hosts a,b -- ./model 1000000 >old.log 2>&1 &
await holds status "j['run']['last_id']"
control || touch "$T/doomed"
"$K" run "${run_flags[@]}" --hosts c,d --take-over -- ./model 1000000 >new.log 2>&1 &
within 70 has_ended || wrong "after 70 s, the new kedge run has only said: $(tail -n 1 new.log)"
right "$(tail -qn 1 old.log new.log)"
