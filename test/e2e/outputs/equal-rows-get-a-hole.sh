#!/bin/bash
# A gfortran model writes an integer, which is mostly 3, at each step's own POS of a stream, in a file of --output that it opens after its restore.
# So it only ever adds to the file. The job is run twice, for two steps each.
# Wrong: the rows that repeat make Kedge launch it with an empty file. The hole before its first new row is added to the output, and the status is 0.
# Right (promise 15): four rows. With CONTROL=1 the rows differ.
# Needs: gfortran libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.f90 <<'M'
program model
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: unit, step, ierr
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  open (newunit=unit, file='solver.bin', access='stream', form='unformatted')
  do step = int(from%step) + 1, int(from%step) + 2
    write (unit, pos=4 * step - 3) 3 + step * command_argument_count()
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); end do
    if (ierr /= 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
end program
M
build "$T/model.f90"
for try in 1 2; do run --ranks 1 --output solver.bin -- ../model ${CONTROL:+differ} || wrong "run $try has ended with $?"; done
rows=$(od -An -v -i solver.bin | xargs)
[ "$rows" = "$(control && echo 4 5 6 7 || echo 3 3 3 3)" ] || wrong "status 0, and the file has $rows"
right "four rows"
