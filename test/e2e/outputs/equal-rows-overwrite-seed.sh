#!/bin/bash
# After its load, a Fortran model opens two files of --output with no POSITION, so it writes from their start. It is dry, so all rows are alike.
# The job saves at step 4, and is extended to step 8. There is no fault. As in a rehearsal, the model's own failures are final.
# Wrong: the new rows are taken for the saved ones that they replace, and are dropped. The job ends with 0.
# Right (promise 15): each file has eight rows. CONTROL=1 has the files opened to append.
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
  open (11, file='rain.bin', access='stream', position='$position')
  do step = int(from%step) + 1, int(from%step) + 4
    write (10, '(f3.1)') 0.0
    write (11) 0.0
  end do
  do while (kedge_saving(k, step - 1, ierr, KEDGE_REQUIRED)); end do
  if (ierr < 0) error stop kedge_error(k)
  call kedge_close(k, ierr)
end program
END
build "$T/model.f90"
run_flags+=(--ranks 1 --max-failures 1 --no-retry 1 --output rain.txt --output rain.bin)
run -- ../model first || no_setup "the first run"
run -- ../model second || wrong "status $?"
[ "$(wc -c <rain.txt) $(wc -c <rain.bin)" = "32 32" ] || wrong "status 0, and the files have $(wc -c rain.*)"
right "each step has its row"
