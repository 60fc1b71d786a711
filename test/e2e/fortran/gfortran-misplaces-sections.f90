! Saves two sections, and prints them as they are, as an ordinary procedure gets them, and as they were saved.
module model
  use kedge
  implicit none
  type cell_t
    real(8) :: heat = -1, salt = 0
  end type
  type model_t
    real(8), pointer :: salt(:)
    character(:), allocatable :: tags(:)
  end type
  type(cell_t), target :: cells(4)
  type(model_t) :: m
  type(kedge_t) :: k
  character(*), parameter :: line = '(a, 3f5.0, 3a3)'
contains
  subroutine state()
    call kedge_field(k, 'salt', m%salt(2:4))
    call kedge_field(k, 'tags', m%tags(2:4))
  end subroutine

  subroutine pass()
    call show(m%salt(2:4), m%tags(2:4))
  end subroutine

  subroutine show(salt, tags)
    real(8), intent(inout) :: salt(:)
    character(*), intent(inout) :: tags(:)
    print line, 'passed', salt, tags
  end subroutine
end module

program sections
  use model
  implicit none
  type(kedge_info_t) :: from
  real(8) :: salt(3)
  character(2) :: tags(3)
  integer :: ierr, i

  cells%salt = [1, 2, 3, 4]
  m%salt => cells%salt
  m%tags = ['aa', 'bb', 'cc', 'dd']
  print line, 'held', (m%salt(i), i=2, 4), (m%tags(i), i=2, 4)
  call pass()
  call kedge_open(k, ierr)
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call state(); end do
  if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_SAVED, ierr)
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  do while (kedge_loading(k, from, ierr))
    call kedge_field(k, 'salt', salt)
    call kedge_field(k, 'tags', tags)
  end do
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  print line, 'saved', salt, tags
  call kedge_close(k, ierr)
end program
