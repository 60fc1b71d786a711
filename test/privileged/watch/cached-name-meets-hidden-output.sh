#!/bin/bash
# A watched job's files are on MooseFS, whose clients remember names. The rank on the second node appends to a file for each month, and packs each.
# `kedge run` is killed, so the next hides the outputs in each launch. The model then crashes twice, once just after it has packed a month.
# Wrong: a node follows a name that it remembers. The rank then fails, or the restore takes the packed month to be in place, and its saved rows are lost.
# Right (promise 14): each month has its steps once. CONTROL=1 remembers no names.
# Needs: moosefs-master moosefs-chunkserver moosefs-client fuse3 iproute2
. "$(dirname "$0")/../../lib/lib.sh" netfs run
unset KEDGE_SOCKET
CACHE=600
. "$HERE/../outputs/cached-name.sh.inc"
cat >"$T/shell" <<'M'
export KEDGE_AGENT_DIR=$T/$1 KEDGE_AGENT_SOCKET=$T/$1.sock KEDGE_AGENT_DOMAIN=$1
exec unshare --mount sh -c 'mount --bind "$T/mounts/of/$0" "$T/shared" && exec sh -c "$1"' "$1" "$2"
M
cat >"$T/model.sh" <<'M'
[ $KEDGE_RANK = 1 ] || exit 0
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 12); do
  echo "$step row" >>hist.$((step / 9)).txt
  [ $((step % 3)) != 0 ] || { echo $step >r.$step; touch done.$step; }
  [ $((step % 3)) != 1 -o $step = 1 ] || sh "$T/await" $((step - 1))
  [ $step != 8 ] || gzip -f hist.0.txt
  case $step in 4 | 5 | 8) ! mkdir "$T/at.$step" 2>/dev/null || { [ $step != 4 ] || sleep 1000; exit 1; } ;; esac
done
M
job=(--store "$S" --hosts "node0,node1" --shell "sh $T/shell" --agent "--listen 127.0.0.1:0" --watch 'r.{step}' --done 'done.{step}'
  --start-from none --check 'test -s "$1"' --output 'hist.*.txt={step} ' --output-series 'hist.*.txt' -- sh -e "$T/model.sh")
"$K" run "${job[@]}" & launcher=$!
await test -d "$T/at.4"; await holds list "[c for c in j if c['state'] == 'durable']"
kill_tree $launcher 2>/dev/null
run_flags=(); run --take-over "${job[@]}" >"$T/log" 2>&1; status=$?; cat "$T/log"
[ "$(grep -c 'keeps the outputs' "$T/log")" -ge 2 ] || no_setup "the outputs were not hidden"
grep -q 'launch 4' "$T/log" && wrong "a launch has failed by itself"
[ ! -e hist.0.txt ] || wrong "the packed month has come back under its old name"
rows=$(zcat -f hist.0.txt.gz hist.1.txt | cut -d' ' -f1 | xargs)
[ "$status $rows" = "0 $(seq 12 | xargs)" ] && right "each step is there once"
wrong "status $status, with the steps $rows"
