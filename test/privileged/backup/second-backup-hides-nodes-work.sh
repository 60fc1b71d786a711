#!/bin/bash
# The store is backed up at step 10, and at step 20. The operator puts the first backup back, recovers, and chooses step 10. The job goes on to step 500.
# The store is then lost, so the operator puts back the newest backup that there is, of step 20, and recovers. The nodes still have step 500.
# Wrong: nothing asks the operator to choose. Step 500 is passed over, and the job resumes from the abandoned step 20.
# Right (promise 4, and operate.md): "If the nodes have later work than the store knows of, restores fail", or the restore takes step 500.
# With CONTROL=1 the first backup is put back both times.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2; done; up 2; }
work() { play "$1" "n0 n1" "$2" durable || no_setup "$(cat "$1")"; stop n0 n1; }
put_back() { rm -r "$S"; cp -a "$1" "$S"; op recover >/dev/null || no_setup "recover fails"; }
start one; work first 10; cp -a "$S" monday
start two; work second 20; cp -a "$S" tuesday
put_back monday
start three; choose 10; work third 500
if control; then put_back monday; else put_back tuesday; fi
start four
await holds list "any(c['step'] == 500 and c['state'] != 'lost' for c in j)"
op list; op status
play fourth "n0 n1"; cat fourth
[[ $(restored fourth) != [12]0 ]] || wrong "the nodes have step 500, and the job resumed from step $(restored fourth) unasked"
right "the job did not go back unasked"
