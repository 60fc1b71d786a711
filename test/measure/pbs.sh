#!/bin/bash
# examples/pbs/job.pbs on a real OpenPBS, whose install is in $PBS. A node dies, and the spare takes its place.
# Then a job runs out of wall time, and the one that was queued after it resumes the work, and loses its first node.
# shellcheck disable=SC1091,SC2015,SC2016,SC2034 # like the script tests, it has their library
. "$(dirname "$0")/../lib/lib.sh" pbs
start_pbs 7
mkdir job; cd job || exit
need endless-heat
mv model heat-model
printf '#!/bin/sh\nexec ./heat-model 1000\n' >model; chmod +x model
printf 'n%s rack%s\n' {0,0,1,1,2,2,3,3,4,4,5,5,6,6} >racks.txt
cat >>"$T/home/.bash_profile" <<END
export KEDGE_AGENT_DIR=$T/local/kedge KEDGE_AGENT_MEMORY=128MiB
export OMPI_MCA_mpi_yield_when_idle=1 OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_btl=self,tcp OMPI_MCA_pml=ob1
END
chown -R modeller: .
as=(setpriv --reuid modeller --regid modeller --clear-groups)
# submit FLAG...: prints the job's ID. Its output goes straight to ./log.
submit() { as_modeller qsub -k oed -o "$PWD/log" -v "KEDGE_STORE=$S" "$@" "$ROOT/examples/pbs/job.pbs"; }
status_of() { qstat -xf "$1" | grep -oP 'Exit_status = \K.*'; }

S=$PWD/first; new_store
job=$(submit) || no_setup qsub
{ within 400 status_of "$job" >status.new; mv status.new status; } &
lose_node() { node_off 1; }
unbroken() { as_modeller env OMPI_MCA_rmaps_base_oversubscribe=1 "$K" run --dir "$PWD/k" -- mpirun -n 8 ./heat "$1" 1000; }
as_modeller "$K" local up --dir "$PWD/k" --nodes 2 --racks 2 --memory 128MiB >/dev/null || no_setup "no cluster"
survives_lost_node
cat log

S=$PWD/second; new_store
job=$(submit -l walltime=60) && next=$(submit -W "depend=afternotok:$job" -o "$PWD/log.next") || no_setup qsub
[ "$(within 300 status_of "$job")" = 75 ] && last=$(grep -oP 'step \K[0-9]+(?=\) is durable)' log | tail -n 1) || wrong "the job does not stop in time: $(cat log; qstat -s; pbsnodes -aS)"
within 120 grep -qsx "starting at step $last" log.next || wrong "job $next does not go on from step $last: $(cat log.next)"

qmgr -c "set server node_fail_requeue=10"
has_saved_more() { saved=$(newest_step) && ((saved > last)); }
await has_saved_more
node_off 0
is_queued() { qstat -f "$next" | grep -q 'job_state = Q'; }
within 400 is_queued || wrong "PBS does not requeue the job: $(qstat -xf "$next")"
echo "requeued at $SECONDS s, with $(pgrep -cx heat) ranks left"
has_resumed() { (($(grep -oP '^starting at step \K[0-9]+' log.next | tail -n 1) + 0 >= saved)); }
within 300 has_resumed || wrong "the job does not resume after its first node's loss: $(cat log.next; qstat -xf "$next")"
cat log.next
right "the job survived a lost node, stopped in time, was resumed, and survived the loss of its first node"
