! Appends the records 0 to 59 to its output, and saves every twentieth. It runs $FILL before record 22, and deletes "filler" before record 36.
program unformatted
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(:), allocatable :: path
  integer :: unit, record, ierr

  call kedge_open(k, ierr)
  call kedge_output_path(k, 'records', path, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  open (newunit=unit, file=path, access='stream', position='append')
  do record = int(from%step), 59
    if (record == 22) call execute_command_line('eval "$FILL"')
    if (record == 36) call execute_command_line('rm -f filler')
    write (unit) spread(record, 1, 10000)
    if (mod(record + 1, 20) /= 0) cycle
    do while (kedge_saving(k, record + 1, ierr, KEDGE_REQUIRED)); end do
    if (ierr == 0) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr /= 0) error stop kedge_error(k)
  end do
  close (unit)
  call kedge_close(k, ierr)
end program
