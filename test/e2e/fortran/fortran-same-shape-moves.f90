! Advects a field up to step argv(1), and checkpoints there. The field never changes its shape.
module advection
contains
  subroutine advance(u, flux)
#ifdef CONTROL
    real(8), intent(inout) :: u(:), flux(:)
#else
    real(8), allocatable, intent(inout) :: u(:), flux(:)
#endif
    flux = cshift(u, 1)
    flux = 0.75d0 * u + 0.25d0 * flux
    u = cshift(flux, -3)
    u = 0.999d0 * u
  end subroutine
end module

program advect
  use advection
  use kedge
  implicit none
  real(8), allocatable, target :: u(:), flux(:)
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(8) :: word
  integer :: i, step, steps, ierr

  call get_command_argument(1, word)
  read (word, *) steps
  allocate (u(1000), flux(1000))
  u = [(mod(i * i, 97), i=1, 1000)]
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); call kedge_field(k, 'u', u); end do
  if (ierr < 0) error stop 'refused: '//kedge_error(k)
  do step = int(from%step) + 1, steps
    call advance(u, flux)
  end do
  print '(a, i0, 1x, es24.16)', 'state ', steps, sum(u * [(i, i=1, 1000)])
  if (steps > from%step) then
    do while (kedge_saving(k, steps, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'u', u); end do
  end if
  if (ierr < 0) error stop 'refused: '//kedge_error(k)
  call kedge_wait(k, KEDGE_DURABLE, ierr)
  call kedge_close(k, ierr)
end program
