#!/bin/bash
# A program that is started with no `kedge run` and no KEDGE_STORE takes the only agent on its node. Outside Slurm, an
# agent of `kedge run` refuses it. In Slurm it does not. So a second job that shares a node with the first, and lacks
# `kedge run`, resumes from the first job's checkpoint and saves its own state there. The first job is relaunched from
# that, and ends with exit 0 and a wrong result.
#
# Right (promise 12: "agents refuse another store's ranks"): the stray is refused, and the first job's sum is 100.
# CONTROL=1 leaves the second job out.
# Needs: slurm-wlm munge iproute2 util-linux gcc pkg-config.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
build member.c job/member
start_slurm 2
unset KEDGE_AGENT_SOCKET # the default, as a user has it
cd "$T/job"
new_store checkpoints
sbatch -Q -o a.out -w n0 -n 1 --wrap 'kedge run --store checkpoints -- srun ./member 1 100; echo status $?' || no_setup
for i in $(seq 480); do grep -qs 'starts at' a.out && break; sleep 0.25; done
sleep 2
[ -n "$CONTROL" ] || sbatch -Q -o b.out -w n0 -n 1 --wrap 'srun ./member 1000 100' || no_setup
for i in $(seq 400); do grep -qs '^status' a.out && break; sleep 0.25; done
grep -hsE '^(kedge|member|status)' a.out b.out | cut -c1-200
grep -q '^status' a.out || no_setup "the job did not end"
[ -n "$CONTROL" ] || [ -s b.out ] || no_setup "the second job did not run"
sum=$(sed -n 's/^member 1 ends with //p' a.out)
[ "$sum" = 100 ] && ! grep -qs 'starts at step [1-9]' b.out && right "the job's sum is 100"
wrong "the stray $(grep -o 'starts at step [0-9]*' b.out) of the job's checkpoint; the job's sum is $sum for 100, with $(grep '^status' a.out)"
