#!/bin/bash
# Two members share a list of hosts. One has a single node, which dies with its whole cluster. The other loses both of its nodes, one after the other.
#
# Right: each resumes from its last save on spares, and keeps its share of the rate. A spare has no agent until it is claimed.
# A member that does not fit, or has other terms, is refused. One that has finished is not run again until its store is reset.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 one two late
member() {
  env -C "$1" kedge run --ensemble "$T/place" --hosts 'a[1-4],b[1-4]' --shell ssh --spares 5 --ensemble-rate 300MB/s \
    --store checkpoints --agent "--topology $T/racks.txt" "${@:2}" -- "$T/model" "$(cksum <<<"$1" | cut -c1-3)" 3 >>"$1/log" 2>&1
}
member one --member-nodes 1 & one=$!
member two --ranks 2 & two=$!
soon "the members did not save" all_said 'saved step 1' one two
for disk in [ab][1-4]; do soon "the spare $disk has an agent" is_claimed "$disk"; done
soon "the member of two nodes lacks two thirds of the rate" eval 'S=two/checkpoints holds status "{int(n[\"hello\"][\"settings\"][\"drain_bytes_per_s\"]) for n in j[\"nodes\"]} == {200000000}"'
! member late --member-nodes 1 && said late 'leave 0' || fails "a third member took a spare"
! member late --member-nodes 1 --spares 1 && said late 'give all of them the same' || fails "a member changed the number of spares"

touch "$(nodes_of one).off" "$(nodes_of two | cut -d' ' -f1).off" two/hold2
soon "the second did not resume" said two 'from step 1'
rm two/hold1
soon "the second did not save again" said two 'saved step 2'
touch "$(nodes_of two | cut -d' ' -f2).off"
soon "the second did not resume again" said two 'from step 2'
soon "the first did not resume" said one 'from step 1'
rm one/hold1 two/hold2
wait "$one" && wait "$two" && all_said 'saved step 3' one two || fails "they did not finish"
cat one/log two/log
kedge ensemble place | tee shown
[ "$(grep -cE 'finished +- +3 ' shown)" = 2 ] || fails "they are not shown as finished"

: >one/log
member one --member-nodes 1 && ! said one launch || fails "a finished member ran again"
S=one/checkpoints op reset --yes || no_setup "no reset"
member one --member-nodes 1 && said one 'from step 0' || fails "a member that was reset did not run"
right "both went on on spares"
