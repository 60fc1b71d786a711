#!/bin/bash
# An MPI job runs on three hosts and a spare. Kedge and mpirun both reach them through a real sshd. One host dies, with its disk.
# Right: the spare takes its ranks, and the job ends as an unbroken run does. With CONTROL=1 only the ranks on that host die.
# test/measure/intel-mpi.sh runs this with another MPI.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network
. "$HERE/sshd.sh.inc"
need endless-heat
printf '#!/bin/sh\nexec /usr/bin/ssh -F %s "$@"\n' "$T/ssh-config" >"$T/ssh" && chmod +x "$T/ssh"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_plm_rsh_agent=$T/ssh OMPI_MCA_plm_rsh_no_tree_spawn=1 I_MPI_HYDRA_BOOTSTRAP_EXEC=$T/ssh
export OMPI_MCA_{oob,btl}_tcp_if_include=lo OMPI_MCA_if_base_do_not_resolve=1 OMPI_MCA_btl=self,tcp OMPI_MCA_pml=ob1
export OMPI_MCA_mpi_yield_when_idle=1 OMPI_MCA_hwloc_base_binding_policy=none
mpirun=${MPIRUN:-mpirun}
for host in h1 h2 h3 h4; do boot $host; done

lose_node() {
  if control; then on_host h2 pkill -9 -x heat; return; fi
  kill -9 "${host_pid[h2]}"
  await rm -r "$T/h2"
}
unbroken() { new_store "$T/other"; run --store "$T/other" --agent "--dir $T/other-disk --socket $T/other.sock" --shell "" -- "$mpirun" -n 6 ./heat "$1" 1000; }
run_limit=400
{ run --hosts h1,h2,h3,h4 --spares 1 -- "$mpirun" -n 6 ./model 1000 >log 2>&1; echo $? >status; } &
survives_lost_node
control || has_logged "h4 takes the place of h2" || wrong "the spare was not used: $(cat log)"
right "the job resumed on the spare, and ended as an unbroken run does"
