#!/bin/bash
# A watched job starts from spinup.rst, which no pattern matches. Its program trims the output to that step, as GROMACS does, and appends.
# It is killed before its first set. Wrong: the job counts as starting from nothing, so the whole output is moved to out.txt.cut-1.
# The job exits with 0, and its output lacks the 100 steps that it has with no crash.
# Right: each step once, or a refusal.
# With CONTROL=1 there is no crash.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model <<'M'
#!/bin/bash
from=restart.$KEDGE_RESTORED_STEP; [ $KEDGE_RESTORED_STEP != 0 ] || from=spinup.rst
read -r step <$from
[ ! -e out.txt ] || truncate -s $(awk -v last=$step '$1 <= last' out.txt | wc -c) out.txt
for ((s = step + 1; s <= 130; s++)); do
  echo "$s production" >>out.txt
  [ $s != 105 ] || [ $KEDGE_LAUNCH != 1 ] || [ "$CONTROL" = 1 ] || kill -9 $$
  ((s % 10)) || { sleep 0.3; echo $s >restart.$s; sleep 0.5; }
done
M
chmod +x model; seq -f '%g spin-up' 103 >out.txt; echo 100 >spinup.rst
cluster up --nodes 2 --racks 2
timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --watch 'restart.{step}' --start-from none --check 4 --output 'out.txt={step}' -- ./model </dev/null 2>&1 | tee log
status=${PIPESTATUS[0]}
[ "$status" = 70 ] && grep -q 'move that output away' log && [ "$(wc -l <out.txt)" = 103 ] && right "refused, with the output left whole"
control || grep -q 'launch 2' log || no_setup "the job was not relaunched"
cut -d' ' -f1 out.txt | cmp -s - <(seq 130) && right "each step once"
wrong "status $status, and the output has $(wc -l <out.txt) of 130 steps"
