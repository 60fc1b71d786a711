#!/bin/bash
# A Fortran model keeps an exact sum in an integer(16). Its next version keeps it in a real(16), and loads the old checkpoint.
# Wrong: both types are stored as V16, and the line that tells them apart is not compared. The load succeeds, and 5 becomes 3e-4965.
# Right (promise 3): the load is refused. With CONTROL=1 both have the kind 8.
. "$(dirname "$0")/../../lib/lib.sh" local
kind=16; control && kind=8
cat >sums.f90 <<END
program sums
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer($kind) :: old = 5
  real($kind) :: new = 0
  integer :: ierr

  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); call kedge_field(k, 'sum', new); end do
  if (ierr == KEDGE_OK) print *, 'loaded', new
  if (ierr == KEDGE_EMISMATCH) print *, 'refused'
  if (ierr == KEDGE_NONE) then
    do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'sum', old); end do
    call kedge_wait(k, KEDGE_SAVED, ierr)
  end if
  call kedge_close(k, ierr)
end program
END
build ./sums.f90
cluster up --nodes 2 --racks 2
{ on ./model; on ./model; } >log 2>&1
grep -q refused log && right "the load was refused"
grep -q loaded log || no_setup "$(cat log)"
wrong "the integer 5 was$(tr -s ' ' <log)"
