! Begins "own" anew before it calls Kedge, and then opens it for each of the steps 1 to 20. Every fifth is saved.
! The first launch is killed after step 12. A later one also makes a checkpoint call before its first row.
program reopener
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(8) :: launch
  integer :: own, step, ierr

  call get_environment_variable('KEDGE_LAUNCH', launch)
  open (newunit=own, file='own', status='replace')
  write (own, '(a)') 'header'
  close (own)
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  if (from%step > 0) then
    do while (kedge_saving(k, from%step, ierr)); end do
    if (ierr < 0) error stop kedge_error(k)
  end if
  do step = int(from%step) + 1, 20
    open (newunit=own, file='own', position='append')
    write (own, '(i0)') step
    close (own)
    if (launch == '1' .and. step == 12) call execute_command_line('kill -9 $PPID')
    if (mod(step, 5) /= 0) cycle
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); end do
    if (ierr == 0) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr /= 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
end program
