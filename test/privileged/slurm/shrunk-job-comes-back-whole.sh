#!/bin/bash
# A job of six nodes with no flag for it is stopped, while its store is slow.
# Right (shrinking.md): Slurm gets most nodes back during the drain, the checkpoint becomes durable, and the job is requeued with all six.
# Its second allocation is the example's, which goes on after `kedge run`.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc libfuse3-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm shrinking
cat >job.sh <<END
#!/bin/bash
[ -n "\$SLURM_RESTART_COUNT" ] || exec kedge run --spares 1 --requeue -- srun ./stepper 1 2
echo "back with \$SLURM_JOB_NUM_NODES nodes and \$SLURM_NTASKS tasks"
. "$ROOT/examples/slurm/shrink.sbatch" ./stepper 1 2
END
submit --nodes=6 --exclusive job.sh
within 120 job_said 'saved step 1' || no_setup "$(show_job)"
scancel --batch --signal=USR1 "$J"
within 60 has_shrunk || wrong "the job has $(nodes_of_job) nodes: $(show_job)"
sbatch -Q --nodes=2 --exclusive -o /dev/null --wrap 'touch other' || no_setup
within 60 test -e other || wrong "no other job can have the nodes: $(sinfo)"
[ -z "$(steps durable)" ] || no_setup "the drain was over by then"
store_speeds_up
within 100 job_said requeueing || wrong "no requeue: $(show_job)"
[ "$(steps durable)" = 1 ] || wrong "step 1 is not durable: $(show_job)"
# This only shortens Slurm's pause. With none, its nodes would refuse a job that they have killed in the same second.
waits() { [ "$(job_state)" != COMPLETING ] && scontrol show job "$J" | grep -q Restarts=1; }
within 100 waits && scontrol update JobId="$J" StartTime=now+3
within 100 job_said 'from step 1' || wrong "the job has not resumed: $(squeue -t all; show_job)"
job_said 'back with 6 nodes and 6 tasks' || wrong "the job is smaller: $(show_job)"

rm "$T/fast"; touch go
has_shrunk_again() { [ "$(grep -c 'let .* go after' job.out)" = 2 ] && has_shrunk; }
within 60 has_shrunk_again || wrong "the finished job has $(nodes_of_job) nodes: $(show_job)"
store_speeds_up
within 100 job_ended || wrong "the job does not end: $(show_job)"
show_job
[ "$(job_state) $(steps durable)" = "COMPLETED 1 2" ] || wrong "the job is $(job_state), with the steps '$(steps durable)' durable"
! show_job | grep -qE ' lost|srun: error|agents: ' && ! compgen -G 'slurm_job_*' || wrong "it has left complaints or files: $(ls)"
right "the job shrank twice, and came back whole"
