! Protects a local record that has only plain components, and has not yet set all of them.
module model
  use kedge
  implicit none
  type clock
    integer :: step
    real(8) :: means(365)
  end type
  real(8), allocatable, target :: u(:, :)
contains
  subroutine set_up()
    integer :: j
    allocate(u(50, 50))
    do j = 1, 50
      call random_number(u(:, j))
    end do
    print *, u(1, 1:3)
  end subroutine

  subroutine run(k)
    type(kedge_t), intent(inout) :: k
    type(clock), target :: c
    type(kedge_info_t) :: from
    integer :: ierr
    if (command_argument_count() > 0) c%means = 0
    c%step = 0
    call kedge_protect(k, 'clock', c, ierr)
    call kedge_restore(k, from, ierr)
    c%step = c%step + 1
    c%means(c%step) = sum(u)
    call kedge_checkpoint(k, c%step, ierr, KEDGE_REQUIRED)
    if (ierr == 0) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr == 0) print '(a,i0)', 'saved step ', c%step
    if (ierr /= 0) print '(2a)', 'refused: ', kedge_error(k)
    call kedge_close(k, ierr)
  end subroutine
end module

program main
  use model
  implicit none
  type(kedge_t) :: k
  integer :: ierr
  call kedge_open(k, ierr)
  if (ierr /= 0) error stop kedge_error(k)
  call set_up()
  call run(k)
end program
