#!/bin/bash
# A job on six diskless hosts finishes with a pin and two later steps, while its store takes almost nothing. It is given --shrink 3.
# Right (shrinking.md): the other agents end, every kept checkpoint is whole on the keepers, and stays so when one of those dies.
# A value or a flag with which it cannot work is refused before anything starts.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
build_rank
run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --hosts 'h[1-6]' --agent '--diskless --drain-rate=10B/s')
for flags in '--shrink 1' '--shrink yes' '--shrink -3' '--shrink 99999999999' '--shrink always --same-nodes'; do
  run $flags -- touch started >log 2>&1
  [ $? = 2 ] && grep -q -e --shrink log && [ ! -e started ] || wrong "$flags: $(cat log)"
done

"$K" run "${run_flags[@]}" --shrink 3 -- ../rank p1 2 3 >log 2>&1 &
within 100 grep -q 'let .* go after' log || wrong "it has not shrunk: $(cat log)"
agents_are() { [ "$(pgrep -cf "^$K agent .*--store $S ")" = "$1" ]; }
within 100 agents_are 3 || wrong "the other agents are still there: $(pgrep -af "^$K agent")"
whole="[c['step'] for c in j['checkpoints'] if c['state'] == 'saved' and not c['bundles_short'] + c['bundles_unreachable']] == [1, 2, 3]"
within 100 holds status "$whole and len(j['nodes']) == 3" || wrong "the keepers lack something: $(op list; op status)"

process="[n['hello']['incarnation'] for n in j['nodes'] if n['hello']['name'] == j['leader']]"
leader=$(ask status "j['leader']") before=$(ask status "$process")
kill -9 "$(pgrep -f "^$K agent .*--store $S .*--name $leader ")" || no_setup "no leader"
within 100 holds status "$whole and $process != $before" || wrong "the loss of a keeper was not repaired: $(op list; op status; cat log)"
right "three keepers had all, also after a loss"
