#!/bin/bash
# A job runs on three hosts. Step 3 is saved, and the store is slow. Its `kedge run` is killed, and the same command is given at once, for other hosts.
# Wrong: the agents end with `kedge run`, so the job resumes from step 1.
# Right (docs/reference/lost-launcher.md): they drain first, and the second command waits for that. CONTROL=1 has a fast store.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
build_rank
run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts")
rate=300kB/s; ! control || rate=1GB/s
"$K" run "${run_flags[@]}" --hosts a1,a2,a3 --agent "--drain-rate $rate" -- ../rank 1 durable 2 3 touchsaved awaitnever >first 2>&1 &
launcher=$!
await test -e saved
kill -9 $launcher; wait $launcher 2>/dev/null
run --hosts b1,b2,b3 -- ../rank >second 2>&1; status=$?
cat second
[ $status = 0 ] && grep -q 'restored step 3' second || wrong "status $status, and $(grep -m 1 restored second)"
right "the job resumed from step 3"
