#!/bin/bash
# A Fortran model echoes its namelist to its log at step 2. A module's path of 4,096 characters was never set, so it holds zeros. No write fails.
# Wrong: Kedge takes the zeros for a failed write, and says "No space left on device". Each relaunch fails there too, and the job gives up.
# Right: as in 0.5.0, the job ends with 0. With CONTROL=1 the path is blank.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.f90 <<'F'
module settings
  character(4096) :: tide_file
  real :: dt = 60
  namelist /forcing/ tide_file, dt
end module
program model
  use kedge
  use settings
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(:), allocatable :: path
  integer :: ierr, log, step, row = 0
  if (command_argument_count() > 0) tide_file = ''
  call kedge_open(k, ierr)
  if (ierr < 0) error stop kedge_error(k)
  call kedge_output_path(k, 'ocean.output', path, ierr)
  do while (kedge_loading(k, from, ierr)); call kedge_field(k, 'row', row); end do
  if (ierr < 0) error stop kedge_error(k)
  open (newunit=log, file=path, position='append')
  do step = int(from%step) + 1, 4
    if (step == 2) write (log, nml=forcing)
    write (log, '(i0)') step
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'row', row); end do
    if (ierr == 0) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr < 0) error stop kedge_error(k)
  end do
  close (log)
  call kedge_close(k, ierr)
end program
F
build "$T/model.f90"
run --ranks 1 --max-failures 2 -- ../model ${CONTROL:+blank} >../log 2>&1
status=$?
cat ../log
[ $status = 0 ] && right "the job ended with 0"
grep -q 'No space' ../log || no_setup "the job gave $status"
wrong "the job gave $status with $(df -h --output=avail . | tail -n 1) free: $(grep -m1 'No space' ../log)"
