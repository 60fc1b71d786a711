#!/bin/bash
# A job's file of settings has `take-over = true`, so that one command serves every allocation. While it runs, the operator gives `kedge list` under `kedge run` on other hosts.
# Wrong: that stops the model, takes the job over, lists, and exits with 0. The first `kedge run` ends too, so nothing runs the job.
# Right: the job goes on, whether the command is refused or not.
# With CONTROL=1 the command is given without the file of settings.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
unset KEDGE_SOCKET
cat >"$T/shell" <<END
KEDGE_AGENT_DIR=$T/\$1 KEDGE_AGENT_SOCKET=$T/\$1.sock KEDGE_AGENT_DOMAIN=rack-\$1 exec sh -c "\$2"
END
printf '[run]\ntake-over = true\n' >"$T/kedge.conf"
export KEDGE_CONFIG=$T/kedge.conf KB=32
run_flags=(--store "$S" --shell "bash $T/shell" --agent "--listen 127.0.0.1:0" --stop-wait 1s)
run --hosts a1,a2 -- ../rank +1 touchbusy awaitgo +2 >first 2>&1 &
await test -e busy
control && unset KEDGE_CONFIG
run --hosts b1,b2 -- "$K" list; listed=$?
touch go
wait $!; status=$?
cat first
[ $status = 0 ] || wrong "kedge list gave $listed, and ended the job's own kedge run with $status"
right "the job has finished"
