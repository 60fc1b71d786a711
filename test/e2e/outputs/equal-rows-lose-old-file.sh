#!/bin/bash
# A gfortran model appends a count of clipped cells, which is mostly 0, to a file of --output. When it resumes, it opens the file with status='old' and
# position='append', after its restore. The job is run three times, for two steps each.
# Wrong: the rows that repeat make Kedge launch it without the file, which it then cannot open. The job ends with 70, and so does each later run.
# Right (promise 15): six rows. With CONTROL=1 the rows differ.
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
  if (from%step == 0) open (newunit=unit, file='clipped.txt', status='replace')
  if (from%step > 0) open (newunit=unit, file='clipped.txt', status='old', position='append')
  do step = int(from%step) + 1, int(from%step) + 2
    write (unit, '(i6)') step * command_argument_count()
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); end do
    if (ierr /= 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
end program
M
build "$T/model.f90"
for try in 1 2 3; do run --ranks 1 --output clipped.txt -- ../model ${CONTROL:+differ} || wrong "run $try has ended with $?"; done
[ "$(wc -l <clipped.txt)" = 6 ] || wrong "the file has $(xargs <clipped.txt)"
right "six rows"
