#!/bin/bash
# A watched program is handed over to other hosts while its store takes almost nothing, and then again to a third pair, where it finishes.
# Right (chains.md): each start has a set, no two programs run at once, and the output has each step once.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=280 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1
  --watch 'set.{step}' --start-from none --check 9 --output 'log={step} ' --take-over)
cat >model <<'M'
#!/bin/bash
step=$KEDGE_RESTORED_STEP
echo "$step" >"from.$1"
while :; do
  echo "$1" >>turns; echo "$((++step)) row" >>log; printf '%09d' $step >set.$step
  [ ! -e finish ] || exit 0
  sleep 0.3
done
M
chmod +x model
run --hosts a1,a2 --agent --drain-rate=1B/s -- ./model a >a.log 2>&1 & a=$!
saved() { [ -n "$(steps saved 2>/dev/null)" ]; }
within 120 saved || no_setup "$(cat a.log)"
run --hosts b1,b2 --agent --drain-rate=1B/s -- ./model b >b.log 2>&1 & b=$!
wait $a; [ $? = 75 ] && within 120 test -s from.b || wrong "$(cat ./*.log)"
run --hosts c1,c2 -- ./model c >c.log 2>&1 & c=$!
wait $b; [ $? = 75 ] || wrong "$(cat ./*.log)"
touch finish
wait $c || wrong "$(cat ./*.log)"
cat ./*.log
[ "$(cat from.b)" -gt 0 ] && [ "$(cat from.c)" -ge "$(cat from.b)" ] || wrong "it started from $(cat from.*)"
[ -z "$(uniq turns | sort | uniq -d)" ] || wrong "two programs ran at once"
awk '$1 != NR { exit 1 }' log || wrong "the output has the steps $(cut -d' ' -f1 log | xargs)"
right "$(wc -l <log) rows, with starts from $(cat from.* | xargs)"
