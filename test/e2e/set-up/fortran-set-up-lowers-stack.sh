#!/bin/bash
# A Fortran model raises its own `ulimit -s` as it starts, as many do for their automatic arrays. Its start-up routine is called in the loop of a remembered set-up.
# Wrong: the loop's end puts the old limit back, so the first time step dies of SIGSEGV, at every launch, and the job gives up with 70.
# Right (promise 10, "The library never aborts your program"): it finishes. With CONTROL=1 the routine is called before the loop.
. "$(dirname "$0")/../../lib/lib.sh" run
packages gfortran
ulimit -S -s 8192
[ "$(ulimit -H -s)" = unlimited ] || no_setup "the stack has a hard limit"
cat >"$T/model.f90" <<'F'
program model
  use kedge
  use, intrinsic :: iso_c_binding
  implicit none
  interface
    integer(c_int) function setrlimit(what, limits) bind(c)
      import
      integer(c_int), value :: what
      integer(c_long) :: limits(2)
    end function
  end interface
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: ierr, cells, control
  call get_environment_variable('CONTROL', length=control)
  call kedge_open(k, ierr)
  if (control > 0) call start_up()
  do while (kedge_setting_up(k, 'mesh', ierr))
    if (control == 0) call start_up()
    if (.not. kedge_is_loading(k)) cells = 4000000
    call kedge_field(k, 'cells', cells)
  end do
  do while (kedge_loading(k, from, ierr)); call kedge_field(k, 'cells', cells); end do
  call advance(cells)
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'cells', cells); end do
  call kedge_close(k, ierr)
contains
  subroutine start_up()
    if (setrlimit(3, [-1_c_long, -1_c_long]) /= 0) error stop 42
  end subroutine
  subroutine advance(n)
    integer, intent(in) :: n
    real(8), volatile :: work(n)
    call random_number(work)
    print '(a,l1)', 'advanced ', sum(work) > 0
  end subroutine
end program
F
build "$T/model.f90" model -fstack-arrays
run --ranks 1 --no-retry 42 -- "$T/model" >log 2>&1; status=$?
cat log
[ $status = 0 ] && grep -q '^advanced T' log || wrong "the status is $status: $(grep -m 1 -i "segm" log)"
right "the model kept its own limit"
