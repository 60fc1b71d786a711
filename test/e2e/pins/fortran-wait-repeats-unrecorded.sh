#!/bin/bash
# A Fortran job pins step 2 while the store is away, and waits for it to be saved. When the store is back, it waits for it to be durable.
# Right (promise 13): the call and the first wait give KEDGE_UNRECORDED, and only the second gives KEDGE_OK. With CONTROL=1 step 2 is no pin.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.f90 <<'F90'
program model
  use, intrinsic :: iso_fortran_env, only: int64
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: info
  integer, target :: u(4) = 7
  integer :: ierr, called, saved, durable
  call kedge_open(k, ierr, job='job')
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  do while (kedge_saving(k, 1_int64, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'u', u); end do
  if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_DURABLE, ierr)
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  call execute_command_line('mv k/store away')
  do while (kedge_saving(k, 2_int64, called, FLAGS)); call kedge_field(k, 'u', u); end do
  call kedge_wait(k, KEDGE_SAVED, saved, info=info)
  call execute_command_line('mv away k/store')
  call kedge_wait(k, KEDGE_DURABLE, durable)
  print '(*(i0, :, 1x))', called, saved, info%step, durable
  call kedge_close(k, ierr)
end program
F90
flags=KEDGE_PIN wanted="3 3 2 0"
control && flags=KEDGE_REQUIRED wanted="0 0 2 0"
build "$T/model.f90" model -cpp -DFLAGS=$flags
cluster up --nodes 3 --racks 3
on ./model >log 2>&1 || wrong "the job did not go on: $(cat log)"
[ "$(cat log)" = "$wanted" ] || wrong "the call, the wait, its step and the wait for the store gave $(cat log), and not $wanted"
right "only the wait for the store vouched for step 2"
