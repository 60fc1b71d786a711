! A new job whose state begins at 2 GiB, and then grows by half. It prints what became of one plain save of each size.
program grows
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  type(kedge_status_t) :: status
  real(8), allocatable :: u(:, :)
  integer :: ierr, step

  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr /= KEDGE_NONE) error stop kedge_error(k)
  do step = 1, 2
    allocate (u(2**27, 1 + step), source=real(step, 8))
    do while (kedge_saving(k, step, ierr)); call kedge_field(k, 'u', u); end do
    if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr /= KEDGE_OK) print '(a, i0, 2a)', 'step ', step, ': ', kedge_error(k)
    if (ierr == KEDGE_OK) call kedge_status(k, status, ierr)
    if (ierr == KEDGE_OK) print '(a, i0, a, f0.2, a)', 'step ', step, ' was saved after a pause of ', status%pause_s, ' s'
    deallocate (u)
  end do
  call kedge_close(k, ierr)
end program
