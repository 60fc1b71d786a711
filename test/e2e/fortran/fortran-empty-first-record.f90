! Cells with a list of particles each. The first cell has as many as the second argument says, and every other has 10.
module cells_module
  implicit none
  type cell_t
    integer :: step = 0
    real(8), allocatable :: x(:)
  end type
  type(cell_t), target :: cells(1000)
end module

program model
  use kedge
  use cells_module
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(8) :: phase, first
  integer :: i, n, ierr
  call get_command_argument(1, phase)
  call get_command_argument(2, first)
  read (first, *) n
  do i = 1, size(cells)
    allocate (cells(i)%x(merge(n, 10, i == 1)), source=0d0)
  end do
  call kedge_open(k, ierr)
  if (ierr == KEDGE_OK) call kedge_protect(k, 'cells', cells, ierr)
  if (ierr == KEDGE_OK) call kedge_restore(k, from, ierr)
  if (ierr < 0) error stop kedge_error(k)
  if (phase == 'load') then
    print '(a,i0)', 'restored step ', cells(2)%step
    flush (6)
    print '(i0,a)', count(cells(2)%x /= 7), ' values are wrong'
  else
    do i = 1, size(cells)
      cells(i)%step = 7
      cells(i)%x = 7
    end do
    call kedge_checkpoint(k, 7, ierr, KEDGE_REQUIRED)
    if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_DURABLE, ierr)
    if (ierr == KEDGE_OK) print '(a)', 'durable'
    if (ierr /= KEDGE_OK) print '(2a)', 'refused: ', kedge_error(k)
  end if
  call kedge_close(k, ierr)
end program
