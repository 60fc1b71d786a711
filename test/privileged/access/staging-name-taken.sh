#!/bin/bash
# A watched job has saved. Before it resumes, another user of the node makes the directory /dev/shm/kedge-UID, which the owner cannot remove.
# Wrong: Kedge knows no other name for it, as it does in /tmp and /var/tmp. The job can neither restore nor save on that node.
# Right (promise 10): the job resumes. With CONTROL=1 nobody takes the name.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts
. "$HERE/users.sh"
new_node() { mount -t tmpfs shm /dev/shm || no_setup "no tmpfs"; }
new_node
run --watch 'r.{step}' --start-from none --check 6 -- sh -ec 'for s in 1 2 3; do echo state >r.$s; done' || no_setup "$(cat "$T/log")"
new_node
control || "${as_other[@]}" mkdir /dev/shm/kedge-$owner
run --node-wait 15s --watch 'r.{step}' -- sh -ec 'cat r.3 >r.4' && right "the job resumed"
wrong "status $?: $(tail -n 1 "$T/log")"
