! Appends "kept" to the file that its argument names, saves, appends "cut", and loads.
program output
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: info
  character(255) :: name
  character(:), allocatable :: path
  integer :: ierr

  call get_command_argument(1, name)
  call kedge_open(k, ierr)
  call kedge_output_path(k, name, path, ierr)
  do while (kedge_loading(k, info, ierr)); end do
  call append('kept')
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); end do
  call kedge_wait(k, KEDGE_SAVED, ierr)
  call append('cut')
  do while (kedge_loading(k, info, ierr)); end do
  if (ierr /= KEDGE_OK) error stop 'the load failed'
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
