! A model whose state has an allocatable scalar. With -DWHOLE it names the state, and otherwise its components.
program model
  use kedge
  implicit none
  type state_t
    integer :: step = 0
    real(8), allocatable :: time
  end type
  type(state_t), target, save :: s
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: ierr
  s%time = 0
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); call state(); end do
  if (ierr == KEDGE_OK) then
    print '(a,i0)', 'restored step ', s%step
    flush (6)
    print '(a,f0.1)', 'time ', s%time
  else if (ierr == KEDGE_NONE) then
    s%step = 7
    s%time = 3.5
    do while (kedge_saving(k, 7, ierr, KEDGE_REQUIRED)); call state(); end do
    if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_DURABLE, ierr)
    if (ierr == KEDGE_OK) print '(a)', 'durable'
  end if
  if (ierr < 0) print '(2a)', 'refused: ', kedge_error(k)
  call kedge_close(k, ierr)
contains
  subroutine state()
#ifdef WHOLE
    call kedge_field(k, 's', s)
#else
    call kedge_field(k, 'step', s%step)
    call kedge_field(k, 'time', s%time)
#endif
  end subroutine
end program
