! Writes steps 1 to 20 to "own", which it opens before it calls Kedge, and to the output "named". It never flushes either. Every fifth step is saved.
! The first launch runs $BEFORE_10 before step 10, and is killed after step 12.
program unflushed
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(:), allocatable :: path
  character(8) :: launch
  integer :: own, named, step, ierr

  call get_environment_variable('KEDGE_LAUNCH', launch)
  open (newunit=own, file='own', status='replace')
  write (own, '(a)') 'header'
  call kedge_open(k, ierr)
  call kedge_output_path(k, 'named', path, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  open (newunit=named, file=path, position='append')
  do step = int(from%step) + 1, 20
    if (launch == '1' .and. step == 10) call execute_command_line('eval "$BEFORE_10"')
    write (own, '(i0)') step
    write (named, '(i900)') step
    if (launch == '1' .and. step == 12) call execute_command_line('kill -9 $PPID')
    if (mod(step, 5) /= 0) cycle
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); end do
    if (ierr == 0) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr /= 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
end program
