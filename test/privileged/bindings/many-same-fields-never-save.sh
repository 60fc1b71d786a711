#!/bin/bash
# A Fortran model has 5,000 small fields, the counters of its stations, and gives each same=.true. so as to resume on any number of ranks.
# Wrong: no checkpoint is ever saved. The manual allows 65,536 fields, and says of 4,096 only that a job with more cannot change its number of ranks.
# Right: the checkpoint is saved. With CONTROL=1 the fields are not declared the same.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >stations.f90 <<'END'
program stations
  use kedge
  implicit none
  type(kedge_t) :: k
  integer :: counters(5000) = 1, ierr, i
  character(16) :: name

  call kedge_open(k, ierr)
  if (ierr < 0) stop 2
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED))
    do i = 1, size(counters)
      write (name, '(a,i0)') 'station', i
      call kedge_field(k, name, counters(i), same=command_argument_count() == 0)
    end do
  end do
  if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_SAVED, ierr)
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  call kedge_close(k, ierr)
end program
END
build ./stations.f90
cluster up --nodes 2 --racks 2
on ./model ${CONTROL:+plain} >log 2>&1 && right "5,000 fields were saved"
grep -q 'ERROR STOP' log || no_setup "$(cat log)"
wrong "$(grep -m 1 'ERROR STOP' log)"
