#!/bin/bash
# A job with --requeue has pinned step 2 and saved step 3, which its slow store lacks. A cleaner empties TMPDIR on the first node, and later a rank crashes.
# Wrong: `kedge run` cannot write the relaunch's list of hosts, and exits with 1 at once. It drains nothing, says nothing of the pin, and
# does not requeue. The allocation ends, so other nodes resume from step 1. With --diskless (AGENT=--diskless) no copy is left anywhere.
# Right (promise 13): the pin and step 3 are durable when `kedge run` exits. CONTROL=1 leaves TMPDIR alone.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank job/rank
mkdir "$T/tmp"
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none KEDGE_AGENT_DRAIN_RATE=300KB/s KB=1024
cat >model <<'M'
#!/bin/sh
[ "$KEDGE_LAUNCH" = 1 ] || exec ./rank
./rank 1 durable p2 3 touchsaved awaitcrash
exit 1
M
chmod +x model
submit --nodes=2 --wrap "TMPDIR=$T/tmp kedge run --requeue --agent='$AGENT' -- srun ./model; echo status \$?"
await test -e saved
control || rm -rf "$T"/tmp/*
touch crash
within 120 job_said '^status' || no_setup "$(show_job)"
show_job | grep -v '^rank'
[[ $(steps durable) == *"2 3" ]] || wrong "$(grep ^status job.out) with no drain: of the pinned step 2 and the saved step 3, the store has only \"$(steps durable)\""
right "the pin and step 3 are durable"
