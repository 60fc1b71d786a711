! Saves two blocks of one array with land between them, and loads them as one.
program blocks
  use, intrinsic :: iso_fortran_env, only: int64
  use kedge
  implicit none
  integer :: west(3, 2) = reshape([1, 2, -1, 7, 8, -1], [3, 2]), east(2, 2) = reshape([5, 6, 11, 12], [2, 2])
  integer :: whole(6, 2) = 0
  integer(int64) :: cells
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: ierr
  logical :: changed

  call kedge_open(k, ierr, run='blocks'); call expect(KEDGE_OK)
  do while (kedge_saving(k, 1, ierr)); call kedge_field(k, 'west', west, [6], [0, 0]); end do
  call expect(KEDGE_EINVAL)
  do while (kedge_saving(k, 1, ierr)); call kedge_field(k, 'west', west, [6., 2.], [0, 0]); end do
  call expect(KEDGE_EINVAL)
  do while (kedge_saving(k, 1, ierr)); call kedge_field(k, 'west', west, halo=[1, 0]); end do
  call expect(KEDGE_EINVAL)
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED))
    call kedge_field(k, 'west', west, [6, 2], [0, 0], halo_after=[1, 0], array_name='u  ')
    call kedge_field(k, 'east', east, [6_int64, 2_int64], [4, 0], array_name='u')
  end do
  call expect(KEDGE_OK)
  call kedge_wait(k, KEDGE_SAVED, ierr); call expect(KEDGE_OK)

  do while (kedge_loading(k, from, ierr))
    if (kedge_has(k, 'u')) call kedge_field(k, 'u', whole, [6, 2], [0, 0])
  end do
  call expect(KEDGE_OK)
  call kedge_layout_changed(k, changed, ierr); call expect(KEDGE_OK)
  if (.not. changed) error stop 'the layout has changed'
  call kedge_uncovered(k, 'u', cells, ierr); call expect(KEDGE_OK)
  if (cells /= 4 .or. any([whole] /= [1, 2, 0, 0, 5, 6, 7, 8, 0, 0, 11, 12])) error stop 'wrong cells'
  do while (kedge_saving(k, 2, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'u', whole, [6, 2], [0, 0]); end do
  call expect(KEDGE_OK)
  call kedge_wait(k, KEDGE_SAVED, ierr); call expect(KEDGE_OK)
  call kedge_close(k, ierr)

contains

  subroutine expect(code)
    integer, intent(in) :: code
    if (ierr /= code) error stop 'unexpected result: '//kedge_error(k)
  end subroutine
end program
