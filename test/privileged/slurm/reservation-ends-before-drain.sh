#!/bin/bash
# A job runs in a reservation that ends before its own time limit. Slurm allows that, shows the later EndTime, and ends the job as TIMEOUT with the reservation.
# Wrong: Kedge goes by EndTime alone, so the model gets no advice to stop, and what was saved since the last drain never reaches the store.
# Right (docs/run.md, "Stopping"): the job stops early enough for the last drain. CONTROL=1 has a time limit within the reservation.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build marcher.c job/marcher
MORE_CONF=KillWait=2 RACK=1 start_slurm 2
scontrol create reservation ReservationName=campaign Users=root Nodes=ALL StartTime=now Duration=$(control && echo 5 || echo 1) >/dev/null || no_setup scontrol
# A drain takes 10 s.
submit --nodes=2 --reservation=campaign --time=$(control && echo 1 || echo 12:00:00) \
  --wrap 'exec kedge run --agent --drain-rate=100KB/s -- srun ./marcher 1000000000 1 100 10'
await test -s steps
squeue -h -j "$J" -o 'the job ends at %e'; scontrol -o show reservation | cut -d' ' -f1,3
within 200 job_ended || no_setup "$(show_job)"
show_job
computed=$(tail -n 1 steps | cut -d' ' -f1) durable=$(steps durable --store-only); durable=${durable##* }
[ "${durable:-0}" -ge "$computed" ] || wrong "the job is $(job_state) at step $computed, with no advice to stop, and the store has step ${durable:-none}"
right "the last step is durable"
