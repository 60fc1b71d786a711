#!/bin/bash
# A diskless job runs on a large rack and a small one. Step 3 is saved, and the store is slow. The large rack dies, and `kedge run` with it.
# Wrong: the small rack's copies reach the store only after `kedge recover`, and the same command waits for ten minutes and is refused.
# Right (docs/reference/lost-launcher.md): the same command, on other hosts, has them drained and resumes from step 3. With CONTROL=1 only `kedge run` dies.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
build_rank
printf '%s\n' 'a1 a' 'a2 a' 'a3 a' 'b1 b' 'b2 b' 'c1 c' 'd1 d' >racks
run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 2)
"$K" run "${run_flags[@]}" --hosts a1,a2,a3,b1,b2 --agent "--diskless --dir= --domain= --topology $PWD/racks --drain-rate 300kB/s" -- ../rank 1 durable 2 3 touchsaved awaitnever >first 2>&1 &
launcher=$!
await test -e saved
rack=$(pgrep -f "^[^ ]*kedge agent .*$T/.* --name a[1-3] ") || no_setup "no agents"
control && rack=
{ kill -9 $launcher $rack; wait $launcher; } 2>/dev/null
run_limit=150 run --hosts c1,d1 -- ../rank >second 2>&1; status=$?
cat second
[ $status = 0 ] && grep -q 'restored step 3' second || wrong "status $status, and $(grep -m 1 restored second)"
right "the job resumed from step 3"
