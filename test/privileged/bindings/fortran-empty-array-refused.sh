#!/bin/bash
# A Fortran model saves the inner points of a front, x(2:n - 1). At step 3 the front has melted to one point, so that section is empty.
# Wrong: gfortran gives x(2:0) the extent -1, which Kedge takes for an assumed-size array. The save fails, and so does every relaunch at that step.
# Right (fortran.md: a field has any rank and stride): with size=, an empty array is saved, and an assumed-size one is still refused.
# With CONTROL=1 the front keeps two points, so the section is x(2:1).
. "$(dirname "$0")/../../lib/lib.sh" local
cat >front.f90 <<'END'
program front
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  real(8) :: x(9) = 1, grid(2, 9) = 1
  integer :: ierr, step, n

  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); call state(); end do
  if (ierr < 0) error stop kedge_error(k)
  do step = int(from%step) + 1, 3
    n = max(4 - step, 1 + command_argument_count())
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); call state(); end do
    if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr /= KEDGE_OK) error stop kedge_error(k)
    print '(a,i0)', 'saved ', step
  end do
  call kedge_close(k, ierr)
contains
  subroutine state()
    call kedge_field(k, 'n', n)
    call kedge_field(k, 'x', x(2:n - 1), size=size(x(2:n - 1)))
    call kedge_field(k, 'grid', grid(:, 2:n - 1), size=size(grid(:, 2:n - 1), kind=8))
  end subroutine
end program
END
build ./front.f90
cluster up --nodes 2 --racks 2
cat >assumed.f90 <<'END'
program assumed
  use kedge
  implicit none
  type(kedge_t) :: k
  real(8) :: x(9) = 1
  integer :: ierr
  call kedge_open(k, ierr)
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call state(x); end do
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
contains
  subroutine state(a)
    real(8) :: a(*)
    call kedge_field(k, 'x', a, size=9)
  end subroutine
end program
END
build ./assumed.f90 assumed
on ./assumed 2>&1 | grep -q 'as many elements as its size=' || wrong "an assumed-size array was not refused"
on ./model ${CONTROL:+two} >log 2>&1 && on ./model ${CONTROL:+two} >>log 2>&1 && right "the empty section was saved and loaded"
grep -q 'saved 2' log || no_setup "$(cat log)"
wrong "$(grep -m 1 'ERROR STOP' log)"
