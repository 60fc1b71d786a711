#!/bin/bash
# The loop of files.md resumes from the store in a new allocation. During the next round the store loses a file of that checkpoint, and Kedge notices.
# Wrong: `kedge files save` refuses the round, which is the job's only whole state, since it cannot RESTORE the checkpoint before. The job gives up with 70,
# and the advice is to roll back or to start over. A program that calls Kedge saves on in that case.
# Right: the round is saved, and the job finishes. With CONTROL=1 the file is lost after that round's save.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2 --plain-store --restore-wait 2s
cat >loop.sh <<'M'
#!/bin/bash -e
at=$(kedge files restore --delete restart)
mkdir -p restart
for ((day = $(cat restart/day 2>/dev/null || echo 0) + 30; day <= $1; day += 30)); do
  echo $day >restart/day
  [ $day != "$2" ] || { touch computing; until [ -e go ]; do sleep 0.1; done; }
  at=$(kedge files save --after "$at" restart)
done
M
chmod +x loop.sh
job() { timeout -k 10 100 "$K" run --dir "$T/k" --ranks 1 --spares 1 -- ./loop.sh "$@" </dev/null; }
job 30 || no_setup "the first allocation"
file=$(find k/store -name '*.bundle')
cluster down; rm -r k/node?; cluster up --nodes 2 --racks 2 --plain-store --restore-wait 2s
day=60; ! control || day=90
job 90 $day >log 2>&1 & job=$!
await test -e computing
rm $file
op verify; [ -n "$(steps lost)" ] || control || no_setup "the checkpoint is not lost"
touch go
wait $job; status=$?
cat log
[ "$status $(cat restart/day)" = "0 90" ] || wrong "the status is $status, and day $(cat restart/day) is not saved: $(grep -m 1 '^kedge: ' log)"
right "the job saved on"
