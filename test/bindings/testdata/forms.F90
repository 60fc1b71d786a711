! Saves and loads each form of argument, and prints "exact", "refused" or "WRONG" for it.
! A form is exact if Kedge saves the three values that the program reads from it one by one, and a load puts back those and changes nothing else.
#define TRY(pass, title, field, element, held, saved, blank) call begin(title); do i = 1, 3; held(i) = element; end do; \
do while (saving()); call pass(k, 'f', field); end do; \
do while (reading()); call pass(k, 'f', saved); end do; \
do i = 1, merge(0, 3, refused); element = blank; end do; \
do while (loading()); call pass(k, 'f', field); end do; call judge(all(held == [saved]))
#define NUMBERS(title, field, element) TRY(kedge_field, title, field, element, numbers, saved_numbers, 0)
#define COLUMN(title, field, element) TRY(kedge_field, title, field, element, numbers, saved_column, 0)
#define TEXTS(title, field, element) TRY(kedge_texts, title, field, element, words, saved_words, '--')
#define WORDS(title, field, element) TRY(kedge_field, title, field, element, words, saved_words, '--')
module forms
  use kedge
  use, intrinsic :: iso_c_binding
  implicit none
  type cell_t
    real(8) :: heat, salt, pair(2)
    character(2) :: tag
  end type
  type, extends(cell_t) :: wide_t
    real(8) :: ice
  end type
  type outer_t
    integer :: head
    type(cell_t) :: inner
  end type
  type model_t
    type(cell_t), allocatable :: cells(:)
    class(cell_t), allocatable :: any(:)
    real(8), allocatable :: u(:)
    real(8), pointer :: salt(:), row(:)
    character(:), allocatable :: tags(:), more(:)
    character(2), pointer :: middles(:)
    character(2) :: fixed(3)
    character(2), allocatable :: copy(:)
  end type
  type(cell_t), target :: cells(6), grid(4, 2)
  type(wide_t), target :: wide(3)
  type(outer_t) :: outer(3)
  type(cell_t), allocatable :: heap(:)
  type(cell_t), pointer :: some(:)
  type(model_t) :: m
  real(8), target :: three(3), line(6), plane(3, 3), low(-1:1)
  real(8), allocatable :: assigned(:), moved(:), shifted(:), product(:), sourced(:), returned(:), packed(:), reshaped(:, :)
  real(8), pointer :: salt(:), salts(:, :), row(:), remapped(:, :), from_c(:), rebased(:), owned(:)
  complex(8), target :: z(3)
  class(*), pointer :: any_salt(:), any_line(:)
  character(2), target :: fixed(3), several(6)
  character(4), target :: long(4)
  character(:), allocatable :: tags(:), more(:)
  character(:), pointer :: middles(:), names(:)

  type(kedge_t) :: k
  real(8) :: numbers(3), saved_numbers(3), saved_column(3, 1)
  character(2) :: words(3)
  character(2), allocatable :: saved_words(:), copy(:)
  character(:), allocatable :: form, before, why
  integer :: ierr, i, step = 0, serial = 0
  logical :: refused

contains

  subroutine arrays()
    NUMBERS('whole', three, three(i))
    NUMBERS('lower bound', low, low(i - 2))
    NUMBERS('section', line(2:4), line(i + 1))
    NUMBERS('stride', line(2::2), line(2*i))
    NUMBERS('backwards', line(5:3:-1), line(6 - i))
    NUMBERS('row', plane(2, :), plane(2, i))
    COLUMN('rank 2', plane(:, 2:2), plane(i, 2))
    NUMBERS('assigned', assigned, assigned(i))
    NUMBERS('moved', moved, moved(i))
    NUMBERS('from cshift', shifted, shifted(i))
    NUMBERS('from matmul', product, product(i))
    NUMBERS('from pack', packed, packed(i))
    COLUMN('from reshape', reshaped, reshaped(i, 1))
    NUMBERS('section from reshape', reshaped(:, 1), reshaped(i, 1))
    NUMBERS('backwards from cshift', shifted(3:1:-1), shifted(4 - i))
    NUMBERS('from source', sourced, sourced(i))
    NUMBERS('from a function', returned, returned(i))
    NUMBERS('section in a type', m%u(2:4), m%u(i + 1))
    NUMBERS('pointer', row, row(i))
    NUMBERS('section of a pointer', m%row(2:4), m%row(i + 1))
    NUMBERS('remapped pointer', remapped(2, :), remapped(2, i))
    NUMBERS('rebased pointer', rebased, rebased(i - 1))
    NUMBERS('allocated pointer', owned, owned(i))
    NUMBERS('C pointer', from_c, from_c(i))
    NUMBERS('section of a C pointer', from_c(3:1:-1), from_c(4 - i))
    associate (part => line(2::2))
      NUMBERS('associated section', part, part(i))
    end associate
    select type (any_line)
    type is (real(8))
      NUMBERS('class(*)', any_line(2:4), any_line(i + 1))
    end select
  end subroutine

  subroutine components()
    NUMBERS('component', wide%salt, wide(i)%salt)
    NUMBERS('component of a section', cells(2:4)%salt, cells(i + 1)%salt)
    NUMBERS('component backwards', cells(6:1:-2)%salt, cells(8 - 2*i)%salt)
    COLUMN('component of rank 2', grid(2:4, 2:2)%salt, grid(i + 1, 2)%salt)
    NUMBERS('element of a component', wide%pair(2), wide(i)%pair(2))
    NUMBERS('component of the parent', wide%cell_t%salt, wide(i)%salt)
    NUMBERS('nested component', outer%inner%salt, outer(i)%inner%salt)
    NUMBERS('component of an allocatable', heap%salt, heap(i)%salt)
    NUMBERS('component in a type', m%cells%salt, m%cells(i)%salt)
    NUMBERS('component of a class', m%any%salt, m%any(i)%salt)
    NUMBERS('component of a pointer', some%salt, some(i)%salt)
#if !defined(__GFORTRAN__) || __GNUC__ >= 14 /* older ones crash on these */
    NUMBERS('real part', z%re, z(i)%re)
    NUMBERS('imaginary part', z%im, z(i)%im)
    NUMBERS('imaginary part of a section', z(3:1:-1)%im, z(4 - i)%im)
#endif
    associate (inner => outer%inner)
      NUMBERS('component of an associate', inner%salt, outer(i)%inner%salt)
    end associate
  end subroutine

  subroutine views()
    NUMBERS('view', salt, cells(i)%salt)
    NUMBERS('view from its start', m%salt(1:3), cells(i)%salt)
    NUMBERS('view from its middle', m%salt(2:4), cells(i + 1)%salt)
    NUMBERS('view backwards', salt(3:1:-1), cells(4 - i)%salt)
    NUMBERS('view of rank 2', salts(2:4, 2), grid(i + 1, 2)%salt)
    associate (x => cells%salt)
      NUMBERS('view by associate', x(2:4), cells(i + 1)%salt)
    end associate
    associate (x => salt, part => m%salt(2:4))
      NUMBERS('view under another name', x, x(i))
      NUMBERS('view under another name, backwards', x(3:1:-1), x(4 - i))
      NUMBERS('view of a view', part, part(i))
    end associate
    call misread(salt)
    call misread_plain(salt)
  end subroutine

  subroutine dummies(shaped, dense, sized, any, pointed, allocated)
    real(8), intent(inout) :: shaped(:), sized(*)
    real(8), intent(inout), contiguous :: dense(:)
    class(cell_t), intent(inout) :: any(:)
    real(8), pointer, intent(in) :: pointed(:)
    real(8), allocatable, intent(inout) :: allocated(:)
    NUMBERS('assumed shape', shaped, shaped(i))
    NUMBERS('contiguous', dense, dense(i))
    NUMBERS('assumed size', sized(2:4), sized(i + 1))
    NUMBERS('class dummy', any%salt, any(i)%salt)
    NUMBERS('section of a class dummy', any(3:1:-1)%salt, any(4 - i)%salt)
    NUMBERS('view in a dummy', pointed(2:4), pointed(i + 1))
    NUMBERS('allocatable dummy', allocated, allocated(i))
  end subroutine

  ! Here gfortran gives the program itself other values than the components, before any call of Kedge.
  subroutine misread(passed)
    real(8), intent(inout), target :: passed(:)
    print '(a, l2)', 'the program misreads its dummy:', nint(passed(2)) /= nint(cells(2)%salt)
    NUMBERS('passed on', passed, passed(i))
  end subroutine

  subroutine misread_plain(passed)
    real(8), intent(inout) :: passed(:)
    print '(a, l2)', 'the program misreads its plain dummy:', nint(passed(2)) /= nint(cells(2)%salt)
    NUMBERS('passed on plainly', passed, passed(i))
    NUMBERS('passed on backwards', passed(3:1:-1), passed(4 - i))
  end subroutine

  subroutine selected()
    select type (any_salt)
    type is (real(8))
      print '(a, l2)', 'the program misreads its class(*):', nint(any_salt(2)) /= nint(cells(2)%salt)
      NUMBERS('selected', any_salt, any_salt(i))
      NUMBERS('selected backwards', any_salt(3:1:-1), any_salt(4 - i))
    end select
  end subroutine

  subroutine text()
    copy = several(2::2)
    TEXTS('copy of text', copy, copy(i))
    m%copy = m%tags
    if (m%copy(3) /= m%tags(3)) error stop 'the copy is wrong'
    TEXTS('copy of deferred text in a type', m%copy, m%copy(i))
    WORDS('text, deferred', tags, tags(i))
    WORDS('text', fixed, fixed(i))
    WORDS('text in a type', m%fixed, m%fixed(i))
    WORDS('text component', wide%tag, wide(i)%tag)
    WORDS('text section', several(2:4), several(i + 1))
    WORDS('text section, deferred', more(2:4), more(i + 1))
    WORDS('text section, deferred in a type', m%more(2:4), m%more(i + 1))
    WORDS('text substrings', long(2:4)(2:3), long(i + 1)(2:3))
    WORDS('text pointer', names, fixed(i))
    WORDS('text pointer to substrings', middles, long(i)(2:3))
    WORDS('text pointer to substrings, backwards', middles(3:1:-1), long(4 - i)(2:3))
    WORDS('text pointer in a type', m%middles, long(i)(2:3))
    associate (part => middles)
      WORDS('text pointer under another name', part, part(i))
    end associate
  end subroutine

  subroutine set_up()
    real(8), allocatable :: moving(:)
    allocate (heap(3), m%cells(3), m%u(4), owned(3))
    allocate (wide_t :: m%any(3))
    allocate (character(2) :: tags(3), more(4), m%tags(3), m%more(4))
    allocate (saved_words(3), copy(3), m%copy(3), source='--')
    call fill_cell(cells); call fill_cell(grid); call fill_cell(heap); call fill_cell(m%cells)
    call fill(three); call fill(line); call fill(plane); call fill(low); call fill(m%u); call fill(owned)
    call spell(fixed); call spell(several); call spell(long); call spell(m%fixed)
    do i = 1, 3
      call fill_cell(wide(i)%cell_t); call fill(wide(i)%ice); call fill_cell(outer(i)%inner); call fill_cell(m%any(i))
      call spell(tags(i)); call spell(m%tags(i))
    end do
    do i = 1, 4
      call spell(more(i)); call spell(m%more(i))
    end do
    z = cmplx(three, -three, 8)
    assigned = three + 1000
    allocate (moving, source=three + 2000)
    call move_alloc(moving, moved)
    shifted = cshift(assigned, serial)
    product = matmul(plane, assigned)
    packed = pack(line, line > line(3))
    reshaped = reshape(assigned, [3, 1])
    allocate (sourced, source=three)
    returned = doubled(three)
  end subroutine

  function doubled(x)
    real(8), intent(in) :: x(:)
    real(8), allocatable :: doubled(:)
    doubled = 2*x
  end function

  impure elemental subroutine fill(x)
    real(8), intent(out) :: x
    serial = serial + 1
    x = serial
  end subroutine

  impure elemental subroutine spell(word)
    character(*), intent(out) :: word
    serial = serial + 1
    word = achar(65 + mod(serial, 26))//achar(97 + serial/26)//achar(97 + mod(serial, 26))//'.'
  end subroutine

  impure elemental subroutine fill_cell(cell)
    type(cell_t), intent(inout) :: cell
    call fill(cell%heat); call fill(cell%salt); call fill(cell%pair); call spell(cell%tag)
  end subroutine

  function everything()
    character(20000) :: everything
    integer :: j
    write (everything, '(*(g0))') cells, grid, wide, heap, m%cells, m%u, m%fixed, three, line, plane, low, z, fixed, several, long, &
      (outer(j)%inner, m%any(j)%heat, m%any(j)%salt, tags(j), m%tags(j), j=1, 3), (more(j), m%more(j), j=1, 4), &
      assigned, moved, shifted, product, packed, reshaped, sourced, returned, owned, copy, m%copy
  end function

  subroutine begin(title)
    character(*), intent(in) :: title
    form = title
    before = everything()
    step = step + 1
  end subroutine

  logical function saving()
    saving = kedge_saving(k, step, ierr, KEDGE_REQUIRED + KEDGE_REPLACE)
    if (saving) return
    refused = ierr == KEDGE_EINVAL
    why = kedge_error(k)
    if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr /= KEDGE_OK .and. .not. refused) error stop kedge_error(k)
  end function

  logical function reading()
    reading = .false.
    if (.not. refused) reading = loading()
  end function

  logical function loading()
    type(kedge_info_t) :: from
    loading = kedge_loading(k, from, ierr)
    if (.not. loading .and. ierr /= merge(KEDGE_EINVAL, KEDGE_OK, refused)) error stop form//': '//kedge_error(k)
  end function

  subroutine judge(as_held)
    logical, intent(in) :: as_held
    if (everything() /= before .or. .not. (refused .or. as_held)) then
      print '(2a)', form, ' = WRONG'
    else if (refused) then
      print '(3a)', form, ' = refused: ', why
    else
      print '(2a)', form, ' = exact'
    end if
  end subroutine
end module

! The pointers are set in a later program unit than their uses, where gfortran does not yet know that they point to components.
program main
  use forms
  implicit none
  call set_up()
  salt => cells(1:3)%salt
  salts => grid%salt
  m%salt => cells%salt
  any_salt => cells(1:3)%salt
  any_line => line
  some => cells(2::2)
  row => plane(3, :)
  m%row => line
  remapped(1:2, 1:3) => line
  rebased(0:) => three
  call c_f_pointer(c_loc(line), from_c, [3])
  names => fixed
  middles => long(1:3)(2:3)
  m%middles => long(1:3)(2:3)

  call kedge_open(k, ierr)
  call arrays()
  call components()
  call views()
  call dummies(plane(1, :), three, line, wide, m%salt, shifted)
  call selected()
  call text()
  call kedge_close(k, ierr)
end program
