#!/bin/bash
# A site may limit each user's calls to Slurm's controller (rl_enable, from 23.02), and a relaunch then waits behind every other call.
# This counts the calls of a job of twelve nodes, which loses a rack of three. Slurm gives them up only after the job has resumed.
# Wrong: the start takes 34 calls, and new guards, new agents and squeue take about 20 a minute for each dead node.
# Right (docs/reference/scheduler.md): at most 10 for the start, and 5 for the recovery and all that follows from it, apart from one a minute.
# CONTROL=1 loses one node.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
RACK=3 start_slurm 12
as=(setpriv --reuid 65534 --regid 65534 --clear-groups) # so that the script's own calls do not count
chmod 777 "$T"; mkdir -m 777 job; cd job; build slurm-stepper.c job/stepper; S=$T/job/checkpoints; new_store
export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=128MiB SLURM_MPI_TYPE=none HOME=$T/job
calls() { sdiag | awk '$1 == "nobody"' | grep -o 'count:[0-9]*' | cut -d: -f2; }
kinds() { sdiag | awk '/REQUEST_/ && !/NODE_REG|STATS|PARTITION/ { print $1, $(NF - 2) }' | xargs; }
minute() { echo $(($(date +%s) / 60)); }
began=$(minute)
"${as[@]}" sbatch -o job.out --ntasks-per-node=1 --time=12:00:00 --no-kill --nodes=12 --wrap "exec kedge run --spares 3 -- srun ./stepper 2 4" >/dev/null
await job_said 'saved step 2'
all_guard() { [ "$(pgrep -cf '^[^ ]*kedge guard ')" = 8 ]; } # only this script's processes are in sight
await all_guard
at_start=$(($(calls) - 1)) minutes=$(($(minute) - began)) # the first was sbatch
kinds
((at_start <= 10 + minutes)) || wrong "$at_start calls for the start"

began=$(minute) before=$(calls)
dead=(3 4 5); ! control || dead=(3)
for n in "${dead[@]}"; do node_off "$n"; done
await job_said 'from step 2'
sleep 12 # the length of the fault, which has to outlast the first tries to start new agents
for n in "${dead[@]}"; do scontrol update nodename="n$n" state=down reason=off || no_setup scontrol; done
await job_said 'Node failure on n3'
since=$(($(calls) - before)) minutes=$(($(minute) - began))
# On a busy machine, a node may be missed only after the relaunch, which makes a second recovery. An srun may also be killed before it
# has heard that its step is cancelled, which then has to be done again.
recoveries=$(($(grep -c ' launch [0-9]*:' job.out) - 1))
unheard=$((recoveries - $(grep -o 'STEP [0-9.]* ON .* CANCELLED' job.out | cut -d' ' -f2 | sort -u | wc -l))) # Slurm may say it twice
kinds; show_job
((since <= 5 * recoveries + 7 * unheard + minutes)) || wrong "$since calls for the recovery"
right "$at_start calls for the start, and $since for the recovery"
