! An array of tiles, each with an allocatable field. The first tile is land, so its field is not allocated, unless the second argument is "sea".
module tiles_module
  implicit none
  type tile_t
    integer :: step = 0
    real(8), allocatable :: u(:)
  end type
  type(tile_t), target :: tiles(3)
end module

program model
  use kedge
  use tiles_module
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(8) :: phase, first
  integer :: i, ierr
  call get_command_argument(1, phase)
  call get_command_argument(2, first)
  do i = merge(1, 2, first == 'sea'), 3
    allocate (tiles(i)%u(1000), source=0d0)
  end do
  call kedge_open(k, ierr)
  if (ierr == KEDGE_OK) call kedge_protect(k, 'tiles', tiles, ierr)
  if (ierr == KEDGE_OK) call kedge_restore(k, from, ierr)
  if (ierr < 0) error stop kedge_error(k)
  if (phase == 'load') then
    print '(a,i0)', 'restored step ', tiles(2)%step
    flush (6)
    print '(i0,a)', count(tiles(2)%u /= 7), ' values are wrong'
  else
    tiles%step = 7
    tiles(2)%u = 7
    call kedge_checkpoint(k, 7, ierr, KEDGE_REQUIRED)
    if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_DURABLE, ierr)
    if (ierr == KEDGE_OK) print '(a)', 'durable'
    if (ierr /= KEDGE_OK) print '(2a)', 'refused: ', kedge_error(k)
  end if
  call kedge_close(k, ierr)
end program
