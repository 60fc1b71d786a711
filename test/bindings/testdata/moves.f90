! Frees a protected array in the way that the argument names, so that its memory is in use again, and prints the first refusal.
program moves
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  real(8), allocatable, target :: u(:), other(:)
  character(12) :: how
  integer :: step, ierr
  call get_command_argument(1, how)
  ! The allocator keeps small blocks for each thread, and maps very large ones by themselves.
  allocate (u(merge(10, merge(5000000, 1000, how == 'large'), how == 'small')), source=1d0)
  call kedge_open(k, ierr)
  call must()
  call kedge_protect(k, 'u', u, ierr)
  call must()
  if (how == 'restore') then
    call move()
    call kedge_restore(k, from, ierr)
    call must()
  end if
  do step = 1, 3
    if (how == 'stays') call churn()
    if (how == 'unprotected' .and. step == 1) call kedge_unprotect(k, 'u', ierr)
    if (how == 'unprotected') call kedge_protect(k, 'from', from, ierr)
    if (how /= 'stays') call move()
    if (how == 'again') call kedge_protect(k, 'u', u, ierr)
    call kedge_checkpoint(k, step, ierr, KEDGE_REQUIRED + KEDGE_REPLACE)
    call must()
  end do
  print '(a)', 'accepted'
  call kedge_close(k, ierr)
contains
  subroutine must()
    if (ierr >= 0) return
    print '(a)', kedge_error(k)
    stop
  end subroutine

  subroutine move()
    real(8), allocatable :: next(:)
    allocate (next, source=u)
    call move_alloc(next, u)
    if (allocated(other)) deallocate (other)
    allocate (other, source=u)
  end subroutine

  subroutine churn()
    integer :: i
    !$omp parallel do num_threads(4)
    do i = 1, 100000
      block
        real(8), allocatable, volatile :: scratch(:)
        allocate (scratch(mod(i, 1001) + 1))
        scratch(1) = u(1)
      end block
    end do
    u = cshift(u, 1)
  end subroutine
end program
