#!/bin/bash
# examples/slurm/ensemble.sbatch runs on 18 nodes in three racks. One member crashes, and one loses a node. Then two lose a node at once, with one spare left.
#
# Right: each member has two nodes of its own in two racks, and the spares have no agents. The last spare goes to one of the two,
# and the other goes on once a finished member has given its nodes back. Each resumes from its own state, and the others are left alone.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm members
RACK=6 start_slurm 18
all=(member{1..8})
new_members 1 "${all[@]}"
export SLURM_MPI_TYPE=none
# shellcheck disable=SC2016
sbatch -Q -o job.out "$ROOT/examples/slurm/ensemble.sbatch" sh -c 'exec "$T/model" "$(pwd -P | tail -c 2)" 2' || no_setup "sbatch"
soon "the members did not save" all_said 'saved step 1' "${all[@]}"
victims=() surveyed=$(grep -h '"survey"' ensemble/allocations/*/* | grep -o ':"r[0-2]"' | wc -l)
for m in "${all[@]}"; do
  read -r a b <<<"$(first_nodes_of "$m" | tr -d n)"
  ((a / 6 != b / 6 || surveyed < 18)) || fails "$m is in one rack"
  ((a == 0)) || victims+=("$m")
done
[ "$(for m in "${all[@]}"; do first_nodes_of "$m"; done | xargs -n 1 | sort -u | wc -l)" = 16 ] || fails "members share a node"
for disk in disk-n*/kedge; do soon "an unclaimed spare has an agent" is_claimed "n${disk//[^0-9]/}"; done

# On a busy machine a stall may pass for a further loss, and use up a spare early. Each check allows for that.
lose() { local m; for m; do node_off "$(nodes_of "$m" | cut -d' ' -f1 | tr -d n)"; done; }
for m in "${victims[@]:4}"; do wc -l <"$m/log" >"$m/calm"; done
touch "${victims[0]}/crash"; lose "${victims[1]}"
soon "the first two did nothing" all_said 'from step 1|or a spare of the ensemble' "${victims[@]:0:2}"
lose "${victims[@]:2:2}"
soon "the next two noticed nothing" all_said 'lost n' "${victims[@]:2:2}"
claims() { sed -n 's/.* claimed \(.*\) of the ensemble.*/\1/p' ./*/log | tr -d , | xargs -n 1; }
none_is_free() { kedge ensemble ensemble >shown && grep -q 'Free nodes: -' shown; }
soon "a spare is left over" none_is_free
cat shown
[ "$(grep -c /member shown)" = 8 ] || fails "the ensemble is not shown as it is"
[ -z "$(claims | sort | uniq -d)" ] || fails "two members got one spare"
for m in "${victims[@]:4}"; do
  sed "1,$(cat "$m/calm")d" "$m/log" >since
  ! grep -q ' launch [0-9]' since || grep -qE 'lost n|the cluster|takes the place' since || fails "$m was relaunched with no fault of its own"
done

rm ./*/hold1
soon "the job did not end" grep -q 'Free nodes' job.out # Slurm waits on for the dead nodes
all_said 'the job finished. Checkpoint [0-9]+ \(step 2\) is durable' "${all[@]}" || fails "not all have finished"
all_said 'from step 1' "${victims[@]:0:4}" && ! grep 'WRONG STATE' ./*/log || fails "a member did not resume from its own state"
cat "${victims[2]}/log" "${victims[3]}/log"
right "all eight finished"
