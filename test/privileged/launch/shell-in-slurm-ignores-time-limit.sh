#!/bin/bash
# A Slurm job's script has `kedge run --hosts ... --shell ...`, as with ssh. The store lags, and the job reaches its time limit of a minute.
# Wrong: with --shell, Kedge never reads the limit, and does not say so. Slurm ends the job with no stop or drain, and saved steps miss the store.
# Right (`--deadline`): the job stops in time, and its last saved step is durable.
# CONTROL=1 leaves --shell out.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
cat >job.sh <<'END'
#!/bin/bash
flags=(--hosts n0,n1 --stop-wait 1s --agent --drain-rate=200kB/s)
[ -z "$CONTROL" ] || exec kedge run "${flags[@]}" -- srun ../rank upto100000
unset KEDGE_AGENT_DIR KEDGE_AGENT_SOCKET
exec kedge run "${flags[@]}" --shell "kedge local shell --dir $T/made-up" -- ../rank upto100000
END
submit --nodes=2 --time=1 job.sh
await job_said "rank 0 saved step 3"
within 200 job_ended || no_setup "the job outlived its limit"
grep -v '^rank' job.out | cut -c1-300
saved=$(sed -n 's/^rank 0 saved step \([0-9]*\).*/\1/p' job.out | tail -n 1) durable=$(steps durable)
((${durable##* } >= saved)) || wrong "the job ended as $(job_state) with step $saved saved, and the store has only the steps $durable"
right "step $saved is durable"
