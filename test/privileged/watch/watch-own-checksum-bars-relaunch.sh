#!/bin/bash
# A new watched job needs no input. It writes a set every so many minutes, so the steps differ between launches, and notes each set's checksum. It dies before its first checkpoint.
# Wrong: the checksum's read makes its own set pass for an input, so the relaunch is ended with 70 at its first save, and so is every later run. Release 0.5.0 goes on.
# Right: the job is relaunched, and ends with 0. CONTROL=1 takes no checksum.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
put() { echo $1 >r.$1; [ -n "$CONTROL" ] || sha256sum r.$1 >>sums; }
if mkdir ../died; then put 100; exit 1; fi
put 103; put 207; put 300
M
run --watch 'r.{step}' --start-from none --check 4 -- sh -e ../model.sh >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[[ "$status $(steps durable)" == 0*300 ]] && right "the job went on"
wrong "status $status: $(tail -n 1 ../log)"
