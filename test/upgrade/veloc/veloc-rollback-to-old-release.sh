#!/bin/bash
# As veloc-rollback-later-name, but the job came to step 30 under 0.3.0. After the upgrade, the user rolls it back to step 20, which has no "stats".
# Wrong: the library takes the abandoned version 30 of "stats" from `persistent`, since its file has no note. The run counts ten steps twice, and exits with 0.
# Right (promise 3): the result of an unbroken run. OLD is release 0.3, installed. With CONTROL=1 the user also empties `persistent`.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$1" >log 2>&1; }
# under PREFIX: builds the program and starts the agents of that install.
under() {
  P=$1 K=$1/bin/kedge
  build veloc-rollback-later-name.c
  cluster up --nodes 2 --racks 2 --keep-durable 4
}
new=$P
under "${OLD:?}"
run 20 && run 30 || no_setup "$(cat log)"
cluster down
under "$new"
id=$("$K" list --store "$T/k/store" | awk '$2 == 20 { print $1 }')
"$K" rollback "$id" --store "$T/k/store" || no_setup "no rollback"
control && rm -r persistent
control || { ! run 40 && grep -q KEDGE_VELOC_ADOPT log; } || wrong "the job was not asked about its links: $(cat log)"
KEDGE_VELOC_ADOPT=none run 40; status=$?
grep -E '^(kedge|started|result)' log
grep -q '^started with ocean 20' log || no_setup "status $status"
[ $status = 0 ] && grep -q '^result 610$' log && right "the result of an unbroken run"
wrong "status $status, $(grep '^started' log), and $(grep '^result' log) in place of 610"
