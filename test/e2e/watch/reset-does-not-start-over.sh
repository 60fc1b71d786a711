#!/bin/bash
# A watched program goes on from the newest restart file that it finds. It runs to step 3 with a wrong parameter. The operator runs `kedge reset`,
# which says "Its next run starts from the beginning", and launches it with the right parameter.
# Wrong: the old campaign's sets are left in place. The log says that the job "starts from the beginning", but it goes on from step 3, and exits with 0.
# Right (run.md: "With no checkpoint yet, it moves aside what earlier launches wrote"): it starts from step 0, or stops, or the operator is told of the files.
# With CONTROL=1 the operator deletes the old sets too.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model <<'M'
#!/bin/bash
s=0 sum=0; f=$(ls restart.* 2>/dev/null | sort -t. -k2 -n | tail -1); [ -z "$f" ] || read -r s sum <"$f"
echo "model starts at step $s"
while [ "$s" -lt "$1" ]; do s=$((s + 1)) sum=$((sum + $2)); printf '%-9d %-9d\n' $s $sum >"restart.$s"; sleep 0.3; done
echo "result $sum"
M
chmod +x model; mkdir work
watch() { (cd work && timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 --watch 'restart.{step}' --start-from none --check 20 -- "$T/model" "$@" </dev/null 2>&1); }
pair_up && watch 3 100 >log || no_setup "$(cat log)"
op reset --yes 2>&1 | tee said
[ -z "$CONTROL" ] || rm work/restart.*
watch 5 1 >log || right "the run stopped: $(tail -1 log)"
cat log
grep -q "result 5$" log && right "the job started over"
grep -qi "restart\.\|restart file" said log && right "the operator was told of the old files"
wrong "Kedge said that the job starts from the beginning, but the $(grep -o "model starts at.*" log), and gives $(grep -o "result.*" log) in place of 5"
