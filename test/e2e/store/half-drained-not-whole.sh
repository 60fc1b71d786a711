#!/bin/bash
# A pin (step 20) of four bundles is being drained when the allocation ends: three are in the store. The next allocation has one of
# the old nodes, a holder of the fourth. So every byte of step 20 is in reach, partly in the store and partly on a node.
# Wrong: the new leader never looks into the unfinished drain's directory. It lists the pin as lost, and restores step 10.
# Right (promises 4 and 13; a restore may mix tiers): the restore takes step 20.
# With CONTROL=1 the next allocation has all of the old nodes.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
for i in 0 1 2 3; do agent n$i r$((i % 2)) A --nodes 4 --drain-rate 400KB/s --store-slots 1; done; up 4
play first "n0 n1 n2 n3" 10 durable p20 || no_setup "the first run"
id=$(sed -n 's/^rank 0 saved step 20 id //p' $T/first)
drained() { find $S/checkpoints/$id-* -name '*.bundle' -printf '%f\n' 2>/dev/null; }
holders() { find $T/n? -name "*${1%.bundle}*" | sed "s|$T/||; s|/.*||" | sort -u; }
for _ in $(seq 400); do
    sleep 0.05; all=$(for f in $(find $T/n? -name '*.bundle' -newer $(ls $S/checkpoints/*/manifest-* | head -1) -printf '%f\n'); do echo $f; done | sort -u)
    [ $(drained | wc -l) = 3 ] && break
done
stop n0 n1 n2 n3
[ $(drained | wc -l) = 3 ] || no_setup "the drain was not caught"
last=$(for f in $all; do drained | grep -q ${f:0:16} || echo ${f:0:16}; done); kept=$(holders $last | head -1)
[ -n "$kept" ] || no_setup "no holder of the last bundle"
names="$kept m1 m2 m3"; [ -z "$CONTROL" ] || names="n0 n1 n2 n3"
i=0; for n in $names; do agent $n r$((i++ % 2)) B --nodes 4 --restore-wait 5s; done; up 4
sleep 3; op list; op drain --wait --timeout 110s
play second "$names" || no_setup "the second run: $(cat $T/second)"
echo "3 of step 20's 4 bundles were in the store and the fourth was on $kept, and the restore took step $(restored second)"
[ "$(restored second)" = 20 ] || exit 1
