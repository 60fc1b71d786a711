! Saves and loads empty arrays whose bounds differ by 1 to 3, and one array through a dummy of any rank.
program empty
  use kedge
  implicit none
  type cell_t
    real(8) :: heat, salt
  end type
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  type(cell_t) :: cells(4)
  real(8) :: x(9) = 1, u(3, 4) = 2
  integer, allocatable :: list(:, :)
  character(3), allocatable, save :: tags(:)
  integer :: ierr, n, step

  call kedge_open(k, ierr)
  do step = 1, 3
    n = 1 - step
    allocate (list(2, 1:n), tags(1:n))
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); call state(); end do
    if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr /= KEDGE_OK) error stop kedge_error(k)
    u = 0
    do while (kedge_loading(k, from, ierr)); call state(); end do
    if (ierr /= KEDGE_OK) error stop kedge_error(k)
    print '(3(i0,1x))', from%step, nint(sum(x)), nint(sum(u))
    deallocate (list, tags)
  end do
  call kedge_close(k, ierr)
contains
  subroutine state()
    call kedge_field(k, 'x', x(2:n + 1))
    call kedge_field(k, 'columns', u(:, 1:n))
    call kedge_field(k, 'rows', u(1:n, :))
    call kedge_field(k, 'salt', cells(1:n)%salt)
    call kedge_field(k, 'list', list, global_shape=[2, 5], offset=[0, 0], array_name='all')
    call kedge_texts(k, 'tags', tags)
    call pass_on(u)
  end subroutine

  subroutine pass_on(a)
#ifdef __GFORTRAN__
    real(8), intent(inout) :: a(..)
#else
    real(8), intent(inout) :: a(:, :)
#endif
    call kedge_field_any_rank(k, 'u', a)
  end subroutine
end program
