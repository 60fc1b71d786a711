#!/bin/bash
# A settings file, which every node can read, says `keep-durable = 10`. The job is started with `kedge run --config FILE --hosts ... --shell ssh`,
# and makes 8 checkpoints durable. The shell here, like ssh, passes on no environment.
# Wrong: `kedge run` takes the store from the file, but the agents that it starts never hear of the file. They go by the default rule, and delete
# all but the last 2, with no word. It is the same with KEDGE_CONFIG (HOW=env), and with KEDGE_AGENT_KEEP_DURABLE.
# Right (promise 8, and launching.md: "A missing flag comes from the environment, or else from the file"): all 8 are kept.
# With CONTROL=1 the shell passes the environment on.
. "$(dirname "$0")/../../lib/lib.sh" agents
new_store
cd $T; unset KEDGE_STORE KEDGE_SOCKET KEDGE_CONFIG
printf '%s\n' "store = $S" "keep-durable = 10" >kedge.conf
clean='env -i PATH="$PATH"'; [ -z "$CONTROL" ] || clean=
echo "exec $clean sh -c \"\$2\"" >shell
named=(--config $T/kedge.conf); [ "$HOW" != env ] || { named=(); export KEDGE_CONFIG=$T/kedge.conf; }
timeout -k 10 240 $K run "${named[@]}" --hosts h1 --shell "sh $T/shell" --agent "--dir $T/disk --socket $T/sock --domain here --listen 127.0.0.1:0" \
    -- $T/rank $(seq -f '%g durable' 8) >log 2>&1; status=$?
grep '^kedge' log
[ $status = 0 ] && grep -q 'durable step 8' log || no_setup "kedge run exited with $status: $(tail -1 log)"
kept=$(op list --json 2>/dev/null | python3 -c "import json,sys; print(*[c['step'] for c in json.load(sys.stdin)])") || no_setup "kedge list"
echo "with keep-durable = 10 in the settings file, of 8 durable steps the store kept: $kept"
[ "$kept" = "1 2 3 4 5 6 7 8" ] || exit 1
