#!/bin/bash
# A gfortran model appends its solver's number of iterations, which is mostly 3, to a file of --output that it opens after its restore.
# After its last step it reads the file back, and reports the number of rows. The job is run twice, for two steps each.
# Wrong: the rows that repeat make Kedge launch it with an empty file. It counts two rows of the four, and the status is 0.
# Right (docs/reference/outputs.md): it counts four. With CONTROL=1 the rows differ.
# Needs: gfortran libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.f90 <<'M'
program model
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: unit, step, rows, ierr
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  open (newunit=unit, file='solver.txt', position='append')
  do step = int(from%step) + 1, int(from%step) + 2
    write (unit, '(i6)') 3 + step * command_argument_count()
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); end do
    if (ierr /= 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
  rewind (unit)
  do rows = 0, 100
    read (unit, *, iostat=ierr)
    if (ierr /= 0) exit
  end do
  print '(a, i0)', 'rows ', rows
end program
M
build "$T/model.f90"
for try in 1 2; do run --ranks 1 --output solver.txt -- ../model ${CONTROL:+differ} >"$T/log" 2>&1 || wrong "run $try has ended with $?: $(cat "$T/log")"; done
grep -qx 'rows 4' "$T/log" || wrong "status 0, and the model has counted $(grep '^rows' "$T/log") of $(wc -l <solver.txt)"
right "it has counted four rows"
