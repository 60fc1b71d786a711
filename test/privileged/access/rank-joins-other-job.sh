#!/bin/bash
# One user has two jobs on a node. Each names its store in its own file of settings, KEDGE_CONFIG, as in the sample kedge.conf.
# Job a is running. Job b starts its agent and its program together, and the program is the quicker.
# Wrong: b's rank takes the only agent that it finds, which is a's. It restores a's state, replaces a's run, and saves into a's store.
# Right (promise 3): b starts afresh on its own store or is refused, and a goes on. With CONTROL=1 b's agent is up first.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts
mount -t tmpfs tmp /tmp || no_setup "no tmpfs"
build_rank
for job in a b; do
  new_store "$T/$job"
  printf '%s\n' "store = $T/$job" "dir = $T/disk" "domain = rack0" "listen = 127.0.0.1:0" >$job.conf
done
in_job() { KEDGE_CONFIG=$T/$1.conf "${@:2}"; }
start_agent() { in_job "$1" "$K" agent 2>"$1.log" & await in_job "$1" "$K" status; }
start_agent a
TAG=1 in_job a ./rank 1 2 durable touchsaved awaitgo 3 >a.out & first=$!
await test -e saved
control && start_agent b
TAG=2 in_job b ./rank +1 +2 +3 durable >b.out & second=$!
control || { sleep 0.5; start_agent b; }
wait $second
touch go; wait $first; status=$?
cat a.out b.out
grep -q 'restored step 2 tag 1' b.out || { [ $status = 0 ] && right "the jobs stayed apart"; }
wrong "job b $(head -n 1 b.out | cut -d' ' -f3-); job a's store now lists the steps $(S=$T/a steps durable), and its own program says: $(tail -n 1 a.out)"
