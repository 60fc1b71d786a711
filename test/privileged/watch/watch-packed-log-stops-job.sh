#!/bin/bash
# A watched job's script packs the log of the run before with gzip, and the program then begins a new one. The file system gives that the inode's number again, as ext4 and XFS do.
# Wrong: the log is taken to have been emptied, so the job ends with 70. Each later run puts the rows back, packs them once more, and ends so too. Release 0.5.0 goes on.
# Right: an output may be moved away, and the job ends with 0. With CONTROL=1 the script only renames the log.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
from=$KEDGE_RESTORED_STEP
if [ -e log ]; then
  old=$(stat -c %i log)
  mv log log-to-$from
  if [ -z "$CONTROL" ]; then
    gzip -f log-to-$from
    # Make certain what most often happens by itself.
    for i in $(seq 1000); do : >spare.$i; [ "$(stat -c %i spare.$i)" != $old ] || { mv spare.$i log; echo reused at $i; break; }; done
  fi
fi
for step in $(seq $((from + 1)) $1); do echo "$step row" >>log; echo $step >r.$step; done
M
job() { run --max-failures 1 --watch 'r.{step}' --start-from none --check 2 --output 'log={step} ' -- sh -e ../model.sh "$1"; }
job 3 || no_setup "the first run"
job 6 >../log 2>&1; status=$?; cat ../log
[[ "$status $(steps durable)" == 0*6 ]] && right "the job went on"
wrong "status $status: $(grep -m1 'did not keep' ../log)"
