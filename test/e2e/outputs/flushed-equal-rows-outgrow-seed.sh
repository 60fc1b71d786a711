#!/bin/bash
# After its load, a Fortran model opens a text and a binary file of --output with no POSITION, and flushes each row. All rows are alike.
# The job saves at step 1, and is extended to step 4 and then to step 12. There is no fault.
# Wrong: the first new rows are taken for the saved ones that they replace, and are dropped. The job ends with 0.
# Right (promise 15): twelve rows in each. CONTROL=1 has the files opened to append.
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
  open (11, file='rain.bin', form='unformatted', position='$position')
  do step = int(from%step) + 1, merge(1, merge(4, 12, from%step == 1), from%step == 0)
    write (10, '(f3.1)') 0.0
    write (11) 0.0
    flush (10)
    flush (11)
  end do
  do while (kedge_saving(k, step - 1, ierr, KEDGE_REQUIRED)); end do
  if (ierr < 0) error stop kedge_error(k)
  call kedge_close(k, ierr)
end program
END
build "$T/model.f90"
run_flags+=(--ranks 1 --output rain.txt --output rain.bin)
run -- ../model first || no_setup "the first run"
for leg in second:4 third:12; do
  run -- ../model "${leg%:*}" || wrong "status $?"
  [ "$(wc -c <rain.txt) $(wc -c <rain.bin)" = "$((${leg#*:} * 4)) $((${leg#*:} * 12))" ] || wrong "status 0, and after step ${leg#*:} the files have $(wc -c rain.*)"
done
right "each step has its row"
