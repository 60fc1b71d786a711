#!/bin/bash
# A Fortran model opens stats.csv for appending before its load, and writes the header whenever INQUIRE finds it empty. The file is named to
# `kedge run --output`. The job runs to step 2, and is extended to step 4. There is no fault.
# Wrong: each launch's unit is empty, so the header comes again in the middle of the table. The job ends with 0.
# Right (outputs.md: as in an unbroken run): one header, or a refusal. CONTROL=1 leaves --output out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.f90 <<'END'
program table
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: ierr, step, bytes

  open (10, file='stats.csv', position='append')
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  do step = int(from%step) + 1, int(from%step) + 2
    inquire (10, size=bytes)
    if (bytes == 0) write (10, '(a)') 'step'
    write (10, '(i0)') step
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); end do
    if (ierr < 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
end program
END
build "$T/model.f90"
control || run_flags+=(--output stats.csv)
run --ranks 1 -- ../model first || no_setup "the first run"
run --ranks 1 -- ../model second; status=$?
[ $status = 70 ] && right "the job is refused"
[ $status = 0 ] || no_setup "the job gave $status"
[ "$(xargs <stats.csv)" = "step 1 2 3 4" ] && right "the table has one header"
wrong "status 0, and the table has the rows $(xargs <stats.csv)"
