#!/bin/bash
# One rack, so a save goes through the store, which is full. The job pins its last step and exits, and then a node that does not lead dies.
# Wrong: until the leader gives that commit up, `kedge drain --wait` overlooks it, and exits with 0 for the step before.
# Right (promise 13): it fails, and the pin is listed as missed. With CONTROL=1 the command comes after the commit was given up.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$T/fs"'
mkdir "$T/fs"; mount -t tmpfs -o size=16m,mode=700 store "$T/fs" || no_setup "no mount"
S=$T/fs/store; export KB=4096
for n in a b; do agent $n rack A --nodes 2 --heartbeat 1s; done; up 2
launch out "a b" 10 durable "touch$T/ready" "await$T/full" q20
await test -e "$T/ready"
head -c 5M /dev/zero >"$T/fs/output"; touch "$T/full"
ended || no_setup "$(cat "$T/out")"
await holds status "j['drain']['id']"
if holds status "j['leader'] == 'a'"; then stop b; else stop a; fi
up 1
! control || await holds status "j['missed_pins']"
op drain --wait --timeout 110s && wrong "the pin of step 20 is not in the store: $(op list)"
holds status "j['missed_pins']" || wrong "the pin is not listed as missed: $(op status)"
