#!/bin/bash
# A campaign has --notify on its command line. Between two allocations, somebody mistypes a key in its file of settings.
# Wrong: the next `kedge run` ends with status 2 and sends no event. A mistyped --deadline does send one.
# Right (notify.md): `cannot-start` comes whenever `kedge run` has ended before it launched the job. With CONTROL=1 the mistake is in the value of `deadline`.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run_flags+=(--config kedge.conf --notify 'echo $KEDGE_EVENT >>events')
printf '[run]\nhang-after = 20m\n' >kedge.conf
run -- ./rank 10 >log 2>&1 || no_setup "$(cat log)"
if control; then echo 'deadline = 90'; else echo 'node-wiat = 20m'; fi >>kedge.conf
run -- ./rank 20 >log 2>&1
status=$?
[ $status != 0 ] || right "the job has gone on"
grep -qs cannot-start events || wrong "status $status, and no event: $(tail -n 1 log)"
# A bad flag may come before --notify, and a bad line before the setting.
printf '[run]\nnode-wiat = 20m\nnotify = echo setting >>events\n' >late.conf
for bad in '--hang-after PT10M' '--no-such-flag=1' '--config missing.conf'; do
  # shellcheck disable=SC2086
  "$K" run $bad --store "$S" --notify 'echo flag >>events' -- ./rank 20 2>>log
done
"$K" run --config late.conf --store "$S" -- ./rank 20 2>>log
[ "$(tail -n 4 events | xargs)" = 'flag flag flag setting' ] || wrong "the events are $(xargs <events): $(cat log)"
right "the events have come"
