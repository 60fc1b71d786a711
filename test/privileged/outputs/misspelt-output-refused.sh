#!/bin/bash
# A Fortran model opens its output once at its start, and then for each row. Its first checkpoint comes before its first row.
# Wrong: it is refused, or it runs though --output names another file, so that a resume would repeat its rows.
# Right (outputs.md): the misspelt name is refused, and the right one gets each row once. With CONTROL=1 only the right one is tried.
# Needs: gfortran
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.f90 <<'M'
program model
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: means, step, ierr
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  open (newunit=means, file='means', position='append')
  close (means)
  do step = int(from%step) + 1, 30
    if (mod(step, 10) == 0) then
      open (newunit=means, file='means', position='append')
      write (means, '(i0)') step
      close (means)
    end if
    if (mod(step, 5) /= 0) cycle
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); end do
    if (ierr /= 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
end program
M
build "$T/model.f90"
if ! control; then
  run --ranks 1 --output mean -- ../model >../log 2>&1; status=$?; cat ../log
  ! grep -q fanotify ../log || no_setup "no fanotify"
  [ $status = 70 ] && grep -q 'check that name' ../log || wrong "status $status with a misspelt name"
fi
run --ranks 1 --output means -- ../model >../log 2>&1; status=$?; cat ../log
[ "$status $(wc -l <means)" = "0 3" ] || wrong "status $status, with $(wc -l <means) rows"
right "only the right name is taken"
