#!/bin/bash
# Rank 1 of a Fortran model gives up the last save. Rank 0 learns of that from kedge_close, and prints kedge_error as after any other call.
# Wrong: the module has dropped the handle, so the text is "kedge_open was not called, or ran out of memory".
# Right: the text tells of the skipped checkpoint. With CONTROL=1 the rank learns of it from kedge_wait.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >closer.f90 <<'END'
program closer
  use mpi
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_status_t) :: status
  integer :: ierr, rank, x = 1

  call MPI_Init(ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
  call kedge_open_mpi(k, 'ocean', MPI_COMM_WORLD, ierr)
  if (rank == 0) then
    do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'x', x); end do
  end if
  call MPI_Barrier(MPI_COMM_WORLD, ierr)
  if (rank == 1) call kedge_skip(k, 'skipped, since the solver diverged', ierr)
  status%skips = 0
  do while (status%skips == 0); call kedge_status(k, status, ierr); end do
  if (command_argument_count() > 0) call kedge_wait(k, KEDGE_SAVED, ierr)
  if (ierr == KEDGE_OK) call kedge_close(k, ierr)
  if (rank == 0) print '(a,i0,2a)', 'result ', ierr, ': ', kedge_error(k)
  call MPI_Finalize(ierr)
end program
END
build ./closer.f90
cluster up --nodes 2 --racks 2
ranks 2 ./model ${CONTROL:+wait} >log 2>&1
grep -q '^result 2' log || no_setup "$(cat log)"
grep -qE '^result 2.*(skip|checkpoint|save)' log && right "$(cat log)"
wrong "$(cat log)"
