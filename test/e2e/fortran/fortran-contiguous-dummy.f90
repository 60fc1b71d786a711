! Names the interior of a field, or all of it, through an assumed-shape dummy that is TARGET and CONTIGUOUS.
module state
  use kedge
  implicit none
  type(kedge_t) :: k
  integer :: ierr
contains
  subroutine register(name, field)
    character(*), intent(in) :: name
    real(8), intent(inout), target, contiguous :: field(:, :)
    call kedge_field(k, name, field)
  end subroutine

  subroutine check()
    if (ierr >= 0) return
    print '(2a)', 'refused: ', kedge_error(k)
    stop
  end subroutine
end module

program model
  use state
  implicit none
  real(8), target, save :: u(0:21, 0:21)
  type(kedge_info_t) :: from
  character(10) :: how

  call get_command_argument(1, how)
  u = 0
  call kedge_open(k, ierr)
  if (ierr /= 0) error stop kedge_error(k)
  do while (kedge_loading(k, from, ierr)); call fields(); end do
  call check()
  if (ierr == KEDGE_NONE) then
    u = 7
    do while (kedge_saving(k, 100, ierr, KEDGE_REQUIRED)); call fields(); end do
    call check()
    call kedge_wait(k, KEDGE_DURABLE, ierr)
    if (ierr == 0) print '(a)', 'durable'
  else
    print '(a,i0,a,i0,a)', 'restored step ', from%step, ': ', count(u(1:20, 1:20) /= 7), ' of 400 cells are wrong'
  end if
  flush (6)
  call kedge_close(k, ierr)
contains
  subroutine fields()
    if (how == 'interior') call register('u', u(1:20, 1:20))
    if (how /= 'interior') call register('u', u)
  end subroutine
end program
