#!/bin/bash
# Two members of an ensemble save without a pause. Twice, each loses a node at the same moment, and they race for the spares.
# Right (promises 1 to 5): each history is sound, and no node has had two members.
. "$(dirname "$0")/../../lib/lib.sh" members recorded
imitate_hosts
echo 'c[1-9] north' >>racks.txt
new_members 0 one two
hosts=$(echo {a,b,c}{1..5})
for m in one two; do
  for host in $hosts; do note_node $m "$host" "${host:0:1}"; done
  kedge run --ensemble "$T/all" --store $m/checkpoints --hosts "${hosts// /,}" --spares 9 --ranks 3 --shell ssh --agent "--topology $T/racks.txt" -- \
    ./recording-rank $m >$m/log 2>&1 &
  launchers+=($!)
done
declare -A before=([one]=0 [two]=0)
go_on() { for m in one two; do soon "$m does not save" has_gone_on $m "${before[$m]}"; note_list $m; before[$m]=$(probes $m); done; }
go_on
for slot in 1 2; do
  for m in one two; do
    victim=$(nodes_of $m | cut -d' ' -f$slot)
    wipe $m "$victim" touch "$victim.off"
  done
  go_on
done
kill -TERM "${launchers[@]}"
for launcher in "${launchers[@]}"; do wait "$launcher"; [ $? = 75 ] || fails "a member did not stop in order"; done
for m in one two; do is_sound $m || fails "the history of $m breaks a promise"; done
used() { grep -h '"op":"open"' "$1"/*.jsonl | grep -o '"node":"[^"]*"' | sort -u; }
[ -z "$(comm -12 <(used one) <(used two))" ] || fails "a node has had ranks of both members"
right "both histories are sound"
