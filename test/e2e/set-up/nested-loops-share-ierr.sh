#!/bin/bash
# A Fortran coupler starts a component once, from inside its own set-up. The component's set-up has the same key, and the same ierr.
# Wrong: the component's body is skipped, and no call gives an error.
# Right (set-up.md, "both fail"): an error, or the component's result. With CONTROL=1 the keys differ.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/coupler.f90" <<'F'
program coupler
  use kedge
  implicit none
  type(kedge_t) :: k
  integer :: ierr, map = 0, mesh = 0
  logical :: started = .false.
  call kedge_open(k, ierr)
  do while (kedge_setting_up(k, 'grid', ierr))
    call kedge_field(k, 'map', map)
    if (.not. started) call component()
    started = .true.
  end do
  if (ierr == KEDGE_OK) print '(a, i0, a)', 'mesh ', mesh, ', and no error'
  if (ierr /= KEDGE_OK) print '(a, i0, 2a)', 'mesh ', mesh, ', ', kedge_error(k)
  stop 42
contains
  subroutine component()
    integer :: length
    call get_environment_variable('CONTROL', length=length)
    do while (kedge_setting_up(k, merge('ice ', 'grid', length > 0), ierr))
      mesh = 7
    end do
  end subroutine
end program
F
build "$T/coupler.f90"
run --ranks 1 --no-retry 42 -- ../model >log 2>&1
grep '^mesh' log || no_setup "$(cat log)"
! grep -q '^mesh 0, and no error' log || wrong "the inner set-up was skipped with no error"
right "the outer set-up fails"
