#!/bin/bash
# Both holders of a bundle go away, so the job falls back to step 10, whose lost share only the store has. The store is down, so that read lasts.
# The holders then come back with step 20. Right: all ranks get step 20, and none sees a restore of step 10 succeed.
# Ranks that only call kedge_restore get it in the same launch. If even one has probed, it was told a step, and the job is launched again.
. "$(dirname "$0")/../../lib/lib.sh" local
build_rank
export T KB=3000
cat >model.sh <<'M'
[ $KEDGE_LAUNCH != 1 ] || exec $T/rank 10 durable touch$D/ten$KEDGE_RANK await$D/go 18 19 20 touch$D/twenty$KEDGE_RANK await$D/never
[ $KEDGE_RANK = 0 ] || unset PROBE
exec $T/rank await$D/end
M
all_made() { [ "$(find "$D" -maxdepth 1 -name "$1?" | wc -l)" = 6 ]; }
all_restored() { [ "$(grep -c 'restored step [12]0' "$D/log")" -ge 6 ]; }
has_event() { grep -qs "\"msg\":\"$1\"" "$C"/logs/node*; }

# episode NAME LAUNCHES
episode() {
  export D=$T/$1; C=$D/k S=$D/k/store; mkdir "$D"
  cluster up --nodes 6 --racks 6 --spares 2 --restore-wait 100s
  timeout -k 5 200 "$K" run --dir "$C" --ranks 6 --spares 2 --max-failures 1 -- sh "$T/model.sh" >"$D/log" 2>&1 & local run=$! victims node
  await all_made ten
  await holds list "not j[0].get('bundles_unsynced')"
  # The two holders of a bundle, with the fewest voters and not the leader, so that the cluster goes on.
  victims=$(ask status "*min([(n['hello']['name'], n['partners'][0]) for n in j['nodes'] if n.get('ranks')], key=lambda pair, j=j:
    sum(bool(n.get('voter')) + 9 * (n['hello']['name'] == j['leader']) for n in j['nodes'] if n['hello']['name'] in pair))") || no_setup "no status"
  cluster kill store; touch "$D/go"
  await all_made twenty
  cluster freeze $victims
  for node in $victims; do find "$C/$node" -name '*.bundle' ! -newer "$D/go" -delete; done # or they would end the read themselves
  await has_event fall-back
  cluster thaw $victims
  within 120 all_restored || wrong "$1: no restore: $(cat "$D/log")"
  cluster start store; touch "$D/end"
  wait $run || wrong "$1: the job failed: $(cat "$D/log")"
  grep "kedge run" "$D/log"
  [ "$(grep -c 'restored step 20' "$D/log")" = 6 ] && ! grep -q 'restored step 10\|WRONG' "$D/log" || wrong "$1: not every rank has step 20"
  [ "$(grep -c 'launch [0-9]*:' "$D/log")" = "$2" ] || wrong "$1: not $2 launches"
  [ "$2" = 3 ] || has_event overtaken || wrong "$1: the leader has not said why"
  cluster down
}
episode untold 2 & untold=$!
PROBE=1 episode told 3 & told=$!
wait $untold && wait $told || exit
right "both jobs went on from step 20"
