#!/bin/bash
# `kedge run --store STORE -- model` runs on one machine. The same command is given on a second machine that shares the store
# (here, namespaces with their own network and host name), as when a one-node batch job is submitted twice.
# Wrong: the first run's agent listens on 127.0.0.1. The second finds that port closed on its own machine, takes the cluster for dead although
# its lease beats, and claims the store. The first does the same in return, and the two jobs end each other's runs.
# Right (chains.md, "Taking a job over"): the second refuses, and the first is not disturbed.
# With CONTROL=1 both are on the same machine.
. "$(dirname "$0")/../../lib/lib.sh" agents
new_store
go() { local n=$1; shift; exec "$@" timeout -k 5 110 $K run --store $S --agent "--dir $T/$n --socket $T/$n.sock" --agent-log $T/$n.log -- $T/rank upto60 >$T/$n.out 2>&1; }
go one & one=$!
within 120 grep -q 'saved step 3 ' $T/one.out || no_setup "the first run does not save: $(cat $T/one.out)"
if [ -n "$CONTROL" ]; then go two & else go two unshare --net --uts bash -c 'ip link set lo up; hostname two; exec "$@"' - & fi
two=$!
wait $two; second=$?; wait $one; first=$?
for n in one two; do echo "--- $n"; grep -v 'saved step' $T/$n.out | cut -c1-220 | head -12; done
epochs=$(ls $S/lease | grep -cx '[0-9]*')
echo "the first run exited with $first after $(grep -c 'restored step' $T/one.out) launches, the second exited with $second and saved $(grep -c 'saved step' $T/two.out) checkpoints; the store went through $epochs epochs"
[ $first = 0 ] && [ $epochs = 1 ] && ! grep -q 'saved step' $T/two.out || exit 1
[ $second != 0 ] && [ $second -lt 124 ] && grep -qsE 'in use|has a job on this store' $T/two.out $T/two.log || wrong "the second run did not refuse a store that is in use"
