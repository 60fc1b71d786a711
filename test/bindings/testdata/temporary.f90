! Protects memory that will not last, in the way that the argument names, and prints the first refusal.
module helpers
  use kedge
  implicit none
  type(kedge_t) :: k
  type cell
    real(8) :: temp, salt
  end type
contains
  subroutine must(ierr)
    integer, intent(in) :: ierr
    if (ierr >= 0) return
    print '(a)', kedge_error(k)
    stop
  end subroutine

  subroutine by_shape(field)
    real(8), target, intent(inout) :: field(:)
    integer :: ierr
    call kedge_protect(k, 'field', field, ierr)
    call must(ierr)
  end subroutine

  ! As in docs/integrate.md.
  subroutine by_pointer(field)
    real(8), pointer, intent(in) :: field(:)
    integer :: ierr
    call kedge_protect(k, 'field', field, ierr)
    call must(ierr)
  end subroutine

  subroutine set_up()
    type(cell), target :: cells(1000)
    cells = cell(4, 35)
    call by_shape(cells%salt)
  end subroutine
end module

program temporary
  use helpers
  implicit none
  type(cell), allocatable, target :: cells(:)
  real(8), target :: plain(0:9) = 0
  type(kedge_info_t) :: from
  character(8) :: how
  integer :: ierr
  call get_command_argument(1, how)
  allocate(cells(1000), source=cell(4, 35))
  call kedge_open(k, ierr)
  call must(ierr)
  if (how == 'heap') call by_shape(cells%salt)
  if (how == 'stack') call set_up()
  if (how == 'pointer') call by_pointer(cells%salt)
  if (how == 'plain') call by_pointer(plain)
  if (how == 'records') call kedge_protect(k, 'field', cells, ierr)
  call kedge_restore(k, from, ierr)
  call must(ierr)
  print '(a)', 'accepted'
  call kedge_close(k, ierr)
end program
