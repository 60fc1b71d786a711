#!/bin/bash
# Both holders of a bundle go away, so the job falls back to step 10, whose lost share only the store has. The store is down, so that read lasts.
# The holders then come back with step 20. Right: all ranks get step 20, and none sees a restore of step 10 succeed.
# Ranks that only call kedge_restore get it in the same launch. If even one has probed, it was told a step, and the job is launched again.
. "$(dirname "$0")/../../lib/lib.sh" local
build_rank
export T KB=3000
cat >model.sh <<'M'
[ $KEDGE_LAUNCH != 1 ] || PROBE= exec $T/rank 18 19 20 touch$D/twenty$KEDGE_RANK await$D/never
until [ -e $D/go ]; do sleep 0.05; done
[ $KEDGE_RANK = 0 ] || unset PROBE
exec $T/rank await$D/on +1 await$D/never
M
all_saved() { [ "$(find "$D" -maxdepth 1 -name 'twenty?' | wc -l)" = 6 ]; }
resumed() { sed -n '/launch 2:/,$p' "$D/log" | grep 'restored step'; }
all_resumed() { [ "$(resumed | wc -l)" -ge 6 ]; }
launched_without() { ! grep 'launch [0-9]*:' "$D/log" | tail -1 | grep -qw "$1\|$2"; }
has_event() { grep -qs "\"msg\":\"$1\"" "$C"/logs/node*; }
# Two nodes without which a restore needs the store for step 10. They have the fewest voters, and not the leader, so that the cluster goes on.
find_victims() {
  local pair
  for pair in $(ask status "*[','.join(pair) for pair in sorted([(a['hello']['name'], b) for a in j['nodes'] if a.get('ranks') for b in a.get('partners', [])
    if j['leader'] not in (a['hello']['name'], b)], key=lambda pair, j=j: sum(bool(n.get('voter')) for n in j['nodes'] if n['hello']['name'] in pair))]"); do
    victims=${pair/,/ }
    op restore-plan --json --without "${pair%,*}" --without "${pair#*,}" |
      python3 -S -c "import json, sys; j = json.load(sys.stdin); sys.exit(j.get('step') != 10 or not j['tiers'].get('store'))" && return
  done
  return 1
}

# episode NAME RELAUNCHES
episode() {
  export D=$T/$1; C=$D/k S=$D/k/store; mkdir "$D"
  local flags=(--nodes 6 --racks 6 --spares 2 --restore-wait 100s) victims node
  cluster up "${flags[@]}"
  "$K" run --dir "$C" --ranks 6 --spares 2 -- "$T/rank" 10 durable >"$D/log" 2>&1 || no_setup "$(cat "$D/log")"
  cluster down; touch "$D/later"; rm -f "$C"/logs/node*
  cluster up "${flags[@]}" -- --drain-rate 1kB/s
  "$K" run --dir "$C" --ranks 6 --spares 2 --max-failures 1 -- sh "$T/model.sh" >"$D/log" 2>&1 & local run=$!
  await all_saved
  await find_victims
  cluster kill store
  cluster freeze $victims
  for node in $victims; do find "$C/$node" \( -name '*.cached' -o -name '*.bundle' ! -newer "$D/later" \) -delete; done # or they would end the read themselves
  await launched_without $victims; touch "$D/go"
  await has_event fall-back
  cluster thaw $victims
  within 90 all_resumed || wrong "$1: no restore: $(cat "$D/log")"
  cluster start store; touch "$D/on"
  within 90 grep -q 'saved step 21' "$D/log" || wrong "$1: it cannot save: $(cat "$D/log")"
  disown $run; kill -9 $run; cluster down
  grep "kedge run" "$D/log"
  [ "$(resumed | grep -c 'step 20')" = 6 ] && ! resumed | grep 'step 10' || wrong "$1: not every rank has step 20"
  [ "$(grep -c 'launched again' "$D/log")" = "$2" ] && ! grep 'exit status' "$D/log" || wrong "$1: not $2 launches for its sake"
  [ "$2" = 1 ] || has_event overtaken || wrong "$1: the leader has not said why"
}
episode untold 0 & untold=$!
PROBE=1 episode told 1 & told=$!
wait $untold && wait $told || exit
right "both jobs went on from step 20"
