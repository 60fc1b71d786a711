#!/bin/bash
# The store is moved aside for a few seconds, just as a job is handed over.
# Wrong: the new `kedge run` makes a directory at the store's path, for its notice. A `mv` back would put the store inside that.
# Right: nothing appears at that path.
# With CONTROL=1 the store is moved after the hand-over.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
build counter.c job/model
export EVERY=5
# The moment is a tenth of a second long, so there are several tries, each with a job of its own.
for n in 1 2 3 4 5 6; do
  S=$T/store$n; new_store
  run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts$n" --ranks 1 --take-over)
  run --hosts a1,a2 -- ./model 100000 >a$n.log 2>&1 &
  await holds status "j['run']['last_id']"
  run --hosts b1,b2 -- ./model 100000 >b$n.log 2>&1 &
  await grep -q "handing the job" a$n.log
  ! control || await grep -q "handed over" a$n.log
  sleep 0.$((n % 2))
  mv "$S" "$S.aside"
  ! within 3 test -e "$S" || wrong "Kedge has made a new directory where the store was, with: $(ls "$S")"
done
right "nothing was made in the store's place"
