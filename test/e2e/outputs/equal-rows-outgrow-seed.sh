#!/bin/bash
# After its load, a Fortran model opens its file of --output with no POSITION, so it writes from the start. It is dry, so all rows are alike.
# The job saves at step 2, and is extended to step 6. There is no fault.
# Wrong: the first two new rows are taken for the saved ones that they replace, and are dropped. The job ends with 0.
# Right (promise 15): six rows, as with 0.6.0. CONTROL=1 has the file opened to append.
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

  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  open (10, file='rain.txt', position='$position')
  do step = int(from%step) + 1, merge(2, 6, from%step == 0)
    write (10, '(f3.1)') 0.0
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
[ "$status $(wc -l <rain.txt)" = "0 6" ] && right "each step has its row"
wrong "status $status, and the file has $(wc -l <rain.txt) rows"
