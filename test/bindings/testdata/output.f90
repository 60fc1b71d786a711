! Appends "kept" to the file that its argument names, checkpoints, appends "cut", and restores.
program output
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: info
  character(4096) :: name, path
  integer :: ierr

  call get_command_argument(1, name)
  call kedge_open(k, ierr)
  call kedge_output_path(k, name, path, ierr)
  call kedge_restore(k, info, ierr)
  call append('kept')
  call kedge_checkpoint(k, 1, ierr, KEDGE_REQUIRED)
  call kedge_wait(k, KEDGE_SAVED, ierr)
  call append('cut')
  call kedge_restore(k, info, ierr)
  if (ierr /= KEDGE_OK) error stop 'the restore failed'
  call kedge_close(k, ierr)
contains
  subroutine append(line)
    character(*), intent(in) :: line
    integer :: unit
    open (newunit=unit, file=path, position='append')
    write (unit, '(a)') line
    close (unit)
  end subroutine
end program
