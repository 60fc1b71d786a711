#!/bin/bash
# A model renames its restart file into place. It ignores a write that fails half way through its third and last, and exits with 0.
# Right (promise 14): the job ends with 70, and its newest checkpoint is the second. With CONTROL=1 the third is whole, and is saved.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
for month in 1 2 3; do
  bytes=100000; [ "$month$CONTROL" != 3 ] || bytes=53248
  head -c $bytes /dev/urandom >new; mv new state
  sh ../await $month
done
M
run --watch state --start-from none --check 100000 -- sh ../model.sh >../log 2>&1 </dev/null; status=$?; cat ../log
newest=$(steps durable | xargs -n 1 | tail -1)
[ "$status $newest" = "$(control && echo 0 3 || echo 70 2)" ] && right "only whole files are saved"
wrong "status $status, and the newest checkpoint is of step $newest"
