#!/bin/bash
# A model saves a global array, and has a bug that spoils its result on any other number of ranks. Its script has `mpirun -n 2`.
# The user rehearses the script with --resume-ranks 4.
# Wrong: the job resumes on 2 ranks again, nothing says so, and the verdict is EXACT.
# Right: any status but 0. CONTROL=1 gives the rehearsal the same mpirun with no script.
. "$(dirname "$0")/../../lib/lib.sh"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_hwloc_base_binding_policy=none
mkdir job; cd job
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  int64_t size = atoi(getenv("OMPI_COMM_WORLD_SIZE")), cells = 16, own = cells / size, first = own * atoi(getenv("OMPI_COMM_WORLD_RANK"));
  double u[16] = {0};
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect_block(k, "u", u, "f8", 1, &own, 'C', &(kedge_block_t){&cells, &first}) || kedge_restore(k, &from) < 0)
    return puts(kedge_error(k)), 1;
  for (long step = from.step + 1; step <= 6; step++) {
    for (int i = 0; i < own; i++) u[i] += i * step; /* it should be first + i */
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) < 0) return puts(kedge_error(k)), 1;
  }
  return kedge_close(k) < 0;
}
M
build ../model.c job/model
printf '#!/bin/sh\nexec kedge launch -- mpirun -n 2 ./model\n' >job.sh; chmod +x job.sh
job=(--launcher -- ./job.sh)
control && job=(-- mpirun -n 2 ./model)
timeout -k 10 200 "$K" rehearse --resume-ranks 4 "${job[@]}" >../log 2>&1; status=$?
cat ../log
case $status in
  0) wrong "$(tail -n 1 ../log)" ;;
  2 | 20 | 21 | 22) right "status $status" ;;
esac
no_setup "status $status"
