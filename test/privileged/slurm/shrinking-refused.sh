#!/bin/bash
# Four jobs finish while their store is slow: one whose script goes on, one with a step beside the model, and two at sites that refuse to shrink them.
# Right (shrinking.md): each keeps all of its nodes, and its checkpoint becomes durable. The last three say why.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc libfuse3-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm shrinking
touch go
# ends STEP WORDS SCRIPT [CONDITION]: WORDS are what the job says once it has decided.
ends() {
  rm -f "$T/fast"; : >job.out
  submit --nodes=6 --exclusive --wrap "$3"
  within 100 job_said 'draining checkpoint' || no_setup "$(show_job)"
  within 60 "${@:4}" job_said "$2" || wrong "it has not said '$2': $(show_job)"
  [ "$(nodes_of_job)" = 6 ] || wrong "the job has shrunk: $(show_job)"
  store_speeds_up
  within 100 job_ended || wrong "the job does not end: $(show_job)"
  show_job
  [ "$(job_state)" = COMPLETED ] && [[ $(steps durable) == *$1 ]] || wrong "the job is $(job_state), with the steps '$(steps durable)' durable"
}
would_pay() { holds status "j['shrink_price']['gain_ms'] > 20000" && sleep 2 && "$@"; }
ends 1 draining 'kedge run -- srun ./stepper 0 1; srun hostname >later' would_pay
[ "$(wc -l <later)" = 6 ] && ! job_said keepers || wrong "the script's next step ran on: $(cat later)"
ends 2 'keeps all of its nodes.*step .* is still running' 'srun --overlap sleep 1000 & exec kedge run --shrink 2 -- srun ./stepper 0 2'
mkdir bin
printf '#!/bin/sh\n[ "$1" != update ] || { echo "Access/permission denied for job" >&2; exit 1; }\nexec %s "$@"\n' "$(command -v scontrol)" >bin/scontrol
chmod +x bin/scontrol
PATH=$PWD/bin:$PATH ends 3 'Slurm has not taken the other nodes back' 'exec kedge run --shrink 2 -- srun ./stepper 0 3'
sed -i 's/^SchedulerParameters=/&disable_job_shrink,/' "$SLURM_CONF"; scontrol reconfigure
ends 4 'keeps all of its nodes.*disable_job_shrink' 'exec kedge run --shrink 2 -- srun ./stepper 0 4'
right "no job lost a node that it needed, or its checkpoint"
