#!/bin/bash
# A watched job's `kedge run` stands still, as on a frozen login node, and its agents are killed. Its model goes on.
# The user moves the job to other hosts with --take-over.
# Wrong: both models run in one directory, and append to one output. The job ends with rows twice, or is ended for them.
# Right (promises 15 and 16): each step is there once, or the new allocation launches nothing. With CONTROL=1 nothing is stopped or killed.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --watch 'set.{step}' --start-from none --check 9 --output 'log={step} ' --take-over --agent --restore-wait=2s)
cat >model <<'M'
#!/bin/bash
step=$KEDGE_RESTORED_STEP
until [ -e finish ]; do
  echo "$1" >>turns; echo "$((++step)) row" >>log; printf '%09d' $step >set.$step
  sleep 1
done
M
chmod +x model
"$K" run "${run_flags[@]}" --hosts a1,a2 -- ./model a >../a.log 2>&1 & a=$!
await holds list "any(c['state'] == 'durable' for c in j)"
descendants() { local child; for child in $(pgrep -P "$1"); do echo "$child"; descendants "$child"; done; }
if ! control; then
  kill -STOP $a
  for pid in $(descendants $a); do [ "$(tr '\0' '\n' <"/proc/$pid/cmdline" | sed -n 2p)" != agent ] || agents+=("$pid"); done
  kill -KILL "${agents[@]}" || no_setup "no agents"
fi
# The new hosts do not see the old ones' processes.
unshare --pid --fork --kill-child --mount-proc timeout 100 "$K" run "${run_flags[@]}" --hosts b1,b2 -- ./model b >../b.log 2>&1 & b=$!
within 90 eval '[ "$(grep -c b turns)" -ge 4 ] || ! jobs -rp | grep -qx $b'
touch finish
wait $b; status=$?; cat ../a.log ../b.log
[ -z "$(uniq turns | sort | uniq -d)" ] && right "status $status, and one model ran at a time"
wrong "two models ran at once; status $status, and the output has the steps $(cut -d' ' -f1 log | xargs)"
