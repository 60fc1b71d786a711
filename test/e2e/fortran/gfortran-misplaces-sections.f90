! Saves two sections, and prints them as they are, as an ordinary procedure gets them, and as they were saved.
! If Kedge refuses one, the program does as the message says.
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
  logical :: salt_refused = .false., tags_refused = .false.
  character(*), parameter :: line = '(a, 3f5.0, 3a3)'
contains
  subroutine state()
    character(2), allocatable :: copy(:)
    if (.not. salt_refused) call kedge_field(k, 'salt', m%salt(2:4))
    if (salt_refused) call kedge_field(k, 'salt', cells(2:4)%salt)
    if (.not. tags_refused) call kedge_field(k, 'tags', m%tags(2:4))
    copy = m%tags
    if (tags_refused) call kedge_texts(k, 'tags', copy)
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
  character(2), allocatable :: tags(:)
  integer :: ierr, i

  cells%salt = [1, 2, 3, 4]
  m%salt => cells%salt
  m%tags = ['aa', 'bb', 'cc', 'dd']
  print line, 'held', (m%salt(i), i=2, 4), (m%tags(i), i=2, 4)
  call pass()
  call kedge_open(k, ierr)
  do i = 1, 3
    do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call state(); end do
    if (ierr /= KEDGE_EINVAL) exit
    if (index(kedge_error(k), 'name the component itself') > 0) salt_refused = .true.
    if (index(kedge_error(k), 'give kedge_texts a whole') > 0) tags_refused = .true.
  end do
  allocate (character(2) :: tags(merge(1, 2, tags_refused):4))
  if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_SAVED, ierr)
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  do while (kedge_loading(k, from, ierr))
    call kedge_field(k, 'salt', salt)
    call kedge_texts(k, 'tags', tags)
  end do
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  print line, 'saved', salt, (tags(i), i=2, 4)
  call kedge_close(k, ierr)
end program
