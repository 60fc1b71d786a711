! A model with two time levels of one derived type. Its component never changes shape.
program model
  use kedge
  implicit none
  type level
    real(8), allocatable :: u(:)
  end type
  type(level), target :: now, next
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(10) :: how
  integer :: ierr, step

  call get_command_argument(1, how)
  allocate (now%u(1000), next%u(1000), source=0d0)
  call kedge_open(k, ierr)
  if (ierr /= 0) error stop kedge_error(k)
  do while (kedge_loading(k, from, ierr)); call kedge_field(k, 'u', now%u); end do
  call check()
  if (ierr == KEDGE_NONE) then
    do step = 1, 5
      next%u = now%u + 1
      if (how == 'type') then
        now = next
      else
        now%u = next%u
      end if
    end do
    do while (kedge_saving(k, 5, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'u', now%u); end do
    call check()
    call kedge_wait(k, KEDGE_DURABLE, ierr)
    if (ierr == 0) print '(a)', 'durable'
  else
    print '(a,i0,a,i0,a)', 'restored step ', from%step, ': ', count(now%u /= 5), ' of 1000 cells are wrong'
  end if
  call kedge_close(k, ierr)
contains
  subroutine check()
    if (ierr >= 0) return
    print '(2a)', 'refused: ', kedge_error(k)
    stop
  end subroutine
end program
