#!/bin/bash
# A resumed MPI job prints an error and exits. mpirun then prints more lines than a rehearsal showed.
# Right: the rehearsal shows the program's own error, and names no flag that the user did not give. CONTROL=1 resumes well.
. "$(dirname "$0")/../../lib/lib.sh" local
unset OMPI_MCA_orte_tmpdir_base OMPI_MCA_btl_vader_backing_directory # a rehearsed job cannot write there
export OMPI_MCA_orte_allowed_exit_without_sync=1 # MPI_Finalize waits only briefly for mpirun
cat >p.c <<'F'
#include <kedge_mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int c, char **v) {
  kedge_t *k; kedge_info_t from; static long s;
  MPI_Init(&c, &v);
  if (kedge_open_mpi(&k, "p", MPI_COMM_WORLD) || kedge_protect(k, "s", &s, sizeof s) || kedge_restore(k, &from) < 0) return 2;
  if (from.step && c == 1) fputs("MODEL ERROR: diagnostics not ready\n", stderr), exit(3);
  while (s < 2) kedge_checkpoint(k, ++s, KEDGE_REQUIRED);
  kedge_close(k);
  return MPI_Finalize();
}
F
build ./p.c
mkdir job; cd job
"$K" rehearse -- mpirun -n 2 "$T/model" ${CONTROL:+well} >../log 2>&1 </dev/null; status=$?
cat ../log
control && [ $status = 0 ] && right "exact"
[ $status = 20 ] || no_setup "status $status"
grep -q 'MODEL ERROR' ../log || wrong "the model's error is not shown"
grep -q -e --no-retry -e 'Primary job' ../log && wrong "it is buried in boilerplate"
right "the model's error is shown"
