! A model whose state has an allocatable scalar. With "whole" it protects the state, and otherwise its components.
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
  character(8) :: how
  integer :: ierr
  call get_command_argument(1, how)
  s%time = 0
  call kedge_open(k, ierr)
  if (how == 'whole') then
    call kedge_protect(k, 's', s, ierr)
  else
    call kedge_protect(k, 'step', s%step, ierr)
    call kedge_protect(k, 'time', s%time, ierr)
  end if
  if (ierr == KEDGE_OK) call kedge_restore(k, from, ierr)
  if (ierr == KEDGE_OK) then
    print '(a,i0)', 'restored step ', s%step
    flush (6)
    print '(a,f0.1)', 'time ', s%time
  else if (ierr == KEDGE_NONE) then
    s%step = 7
    s%time = 3.5
    call kedge_checkpoint(k, 7, ierr, KEDGE_REQUIRED)
    if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_DURABLE, ierr)
    if (ierr == KEDGE_OK) print '(a)', 'durable'
  end if
  if (ierr < 0) print '(2a)', 'refused: ', kedge_error(k)
  call kedge_close(k, ierr)
end program
