#!/bin/bash
# After its load, a Fortran model opens its table of --output with no POSITION, and writes a header if the table did not exist.
# The job runs to step 2, and is extended to step 4. There is no fault.
# Wrong: the model writes over its saved rows, so Kedge launches it again without them. It then writes a second header, with status 0.
# Right (promise 15): the table of an unbroken run, as with 0.6.0. CONTROL=1 has the table opened to append.
# Needs: gfortran
. "$(dirname "$0")/../../lib/lib.sh" run
position=asis; control && position=append
cat >../model.f90 <<END
program gauge
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: ierr, step
  logical :: existed

  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  inquire (file='rain.txt', exist=existed)
  open (10, file='rain.txt', position='$position')
  if (.not. existed) write (10, '(a)') 'step'
  do step = int(from%step) + 1, int(from%step) + 2
    write (10, '(i0)') step
  end do
  do while (kedge_saving(k, step - 1, ierr, KEDGE_REQUIRED)); end do
  if (ierr < 0) error stop kedge_error(k)
  call kedge_close(k, ierr)
end program
END
build "$T/model.f90"
run_flags+=(--ranks 1 --output rain.txt)
run -- ../model first || no_setup "the first run"
run -- ../model second; status=$?
[ "$status $(xargs <rain.txt)" = "0 step 1 2 3 4" ] && right "the table has one header"
wrong "status $status, and the table has: $(xargs <rain.txt)"
