#!/bin/bash
# A diskless `kedge run --take-over` is killed while it waits for the job. The old allocation goes on with the job, and the user tries again.
# Wrong: the waiting agents hold nothing, but stay for as long as the other allocation's job runs. So each new try on those hosts fails.
# Right (docs/run.md): they end, and the second try takes the job over.
# With CONTROL=1 the nodes have disks.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network
. "$HERE/sshd.sh.inc"
build_rank
for host in h1 h2 h3 h4; do boot $host; done
control || run_flags+=(--agent "--diskless --dir=")
# shellcheck disable=SC2016
"$K" run "${run_flags[@]}" --hosts h1,h2 -- sh -c 'exec ../rank +1 durable touchsaved$KEDGE_LAUNCH awaitstop$KEDGE_LAUNCH' >old 2>&1 &
await test -e saved1
"$K" run "${run_flags[@]}" --hosts h3,h4 --take-over -- ../rank >first 2>&1 & heir=$!
await holds status "j['run']['stop']"
kill -9 $heir; wait $heir 2>/dev/null
await holds status "not any(s['ready'] for s in j['successors'])"
touch stop1
await test -e saved2
{ within 120 holds status "j['run']['stop']" && touch stop2; } &
takes_over() { run --hosts h3,h4 --take-over -- ../rank >second 2>&1 || { status=$?; sleep 2; false; }; }
within 75 takes_over || wrong "for 75 s, each try has exited with $status: $(tail -n 3 second)"
right "$(grep resumed second)"
