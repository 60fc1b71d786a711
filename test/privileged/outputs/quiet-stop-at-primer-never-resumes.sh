#!/bin/bash
# After its load, a Fortran model stops with status 0 if its table of --output exists. The job runs to step 2, and is extended to step 4.
# Wrong: every run finds the file that has the saved rows, and stops.
# Right: the first such run names a command, and the next has the table of an unbroken run. CONTROL=1 never stops.
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/advice.sh.inc"
cat >../model.f90 <<END
program table
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: ierr, step
  logical :: found

  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  inquire (file='rows', exist=found)
  $(control || echo "if (found) stop")
  open (10, file='rows', position='append')
  if (from%step == 0) write (10, '(a)') 'step'
  do step = int(from%step) + 1, int(from%step) + 2
    write (10, '(i0)') step
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); end do
    if (ierr < 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
end program
END
build "$T/model.f90"
run_flags+=(--ranks 1 --output rows)
run -- ../model first || no_setup "the first run"
run -- ../model second 2>../log; status=$?
cat ../log
if ! control; then
  follow_advice ../log || wrong "status $status, and the job names no way on"
  run -- ../model second; status=$?
fi
[ "$status $(xargs <rows)" = "0 step 1 2 3 4" ] || wrong "status $status, and the table has $(xargs <rows)"
right "the job goes on"
