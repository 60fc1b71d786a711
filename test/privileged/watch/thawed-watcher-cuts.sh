#!/bin/bash
# A watched job crashes once. During the relaunch the first node freezes, just as its watcher is told to prepare the shared directory. A spare takes over, and the job
# goes on. When the node thaws, its watcher carries out the old order: it cuts the running job's output back to the old set, and moves the newer sets aside.
# Wrong: the job exits with 0, and its output lacks steps; or the job is ended.
# Right (promise 0, "pausing a node never costs a right answer"): each step once, and exit 0.
# With CONTROL=1 the node never thaws.
. "$(dirname "$0")/../../lib/lib.sh" hosts
# The orders pass unchanged. Each is a gob, whose Verb counts from the first in wire.go. The frozen node never hears that its connection has ended.
cat > ../verb.go <<'M'
package main
import ("bytes"; "encoding/base64"; "encoding/gob"; "fmt"; "os")
func main() {
  var order struct{ Verb int }
  var whole []byte
  for _, piece := range os.Args[1:] { whole, _ = base64.StdEncoding.AppendDecode(whole, []byte(piece)) }
  _ = gob.NewDecoder(bytes.NewReader(whole)).Decode(&order)
  fmt.Println(order.Verb)
}
M
(cd "$ROOT" && go build -o "$T/verb" "$T/verb.go") || no_setup "go"
PREPARE=$(awk '/verb = iota/ { first = NR } $1 == "prepare" { print NR - first; exit }' "$ROOT/internal/adapt/watched/wire.go")
export PREPARE
cat > ../tap <<'M'
while IFS= read -r order; do
  if [[ $order == *" ." ]]; then
    [ $1 = h1 -a -e crashed -a ! -e frozen ] && [ "$($T/verb $pieces)" = $PREPARE ] && { echo FROZEN > $G/h1/freezer.state; sleep 0.1; touch frozen; setsid -f sleep 600; }
    pieces=
  else pieces+=" ${order##* }"; fi
  printf '%s\n' "$order"
done
M
cat > ../model.sh <<'M'
[ $KEDGE_RANK = 0 ] || exit 0
step=$KEDGE_RESTORED_STEP
while [ $step -lt 30 ]; do
  step=$((step + 1)); sleep 0.2; echo $step >> history; sleep 0.1
  [ $((step % 5)) != 0 ] || echo $((step + 100)) > restart.$step
  [ $KEDGE_LAUNCH$step != 117 ] || { : >restart.20; sh ../await 10; touch crashed; exit 1; }
  [ $step != 27 ] || { touch at-27; until [ -e ../thawed ]; do sleep 0.1; done; }
done
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'history={step}' -- sh ../model.sh >../log 2>&1 & job=$!
within 120 test -e at-27 -a -e frozen || no_setup "$(cat ../log)"
[ -n "$CONTROL" ] || echo THAWED > $G/h1/freezer.state
sleep 3; touch ../thawed
wait $job; rc=$?; cat ../log; ls
[ $rc = 0 ] && [ "$(xargs < history)" = "$(seq 30 | xargs)" ] && right "exit 0, and each of the 30 steps is there once"
wrong "exit $rc, and the output has steps $(xargs < history)"
