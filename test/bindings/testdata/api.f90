! Calls every procedure of the module, with every type. `api save` and then `api load`, on a fresh job.
! No array here has the target attribute, as in most existing models.
program api
  use, intrinsic :: iso_c_binding, only: c_size_t
  use, intrinsic :: iso_fortran_env, only: int8, int64, real64
  use kedge
  implicit none
  include 'mpif.h'

  type :: cell_t
    real(real64) :: salt = 0, heat = 0, depth = 0
    integer :: levels(4) = 0
    character(3) :: code = ''
    logical :: wet = .false.
  end type

  type(kedge_t) :: k
  type(kedge_info_t) :: info
  integer :: ierr, i, unit, advice
  character(16) :: mode
  character(:), allocatable :: path

  real(real64), allocatable :: field(:, :, :), unallocated(:), empty(:, :)
  real :: columns(5, 6) = 0
  complex :: waves(3) = 0
  integer(int8) :: deep(2, 1, 2, 1, 2, 1, 2, 1, 3) = 0
  character(7) :: words(3) = ''
  character(2), allocatable, save :: middles(:)
  character(3), allocatable, save :: codes(:)
  type(cell_t) :: cells(9)
  integer(2) :: i2 = 0; integer(8) :: i8 = 0; integer(16) :: i16 = 0
  real(10) :: r10 = 0; real(16) :: r16 = 0
  complex(8) :: c8 = 0; complex(10) :: c10 = 0; complex(16) :: c16 = 0
  logical(1) :: l1 = .false.; logical(2) :: l2 = .false.; logical(8) :: l8 = .false.

  call MPI_Init(ierr)
  call get_command_argument(1, mode)
  allocate (field(-1:130, 0:99, 40), empty(3, 0), source=0d0)

  call kedge_open(k, ierr, job='api', run='r', rank=0, size=1, snapshot='sideways')
  call expect(KEDGE_EINVAL, '"sideways"')
  call kedge_close(k, ierr)
  call kedge_open(k, ierr, socket=repeat('/x', 3000), max_stall_s=1d0, required_timeout_s=1d0)
  call expect(KEDGE_EINVAL, "socket's path")
  call kedge_close(k, ierr)
  call assert(.not. kedge_saving(k, 1, ierr), 'a closed handle saves'); call expect(KEDGE_EINVAL)

  call kedge_open_mpi(k, 'api   ', MPI_COMM_WORLD, ierr); call expect(KEDGE_OK)
  if (mode == 'save') call save()
  if (mode == 'load') call load()
  call kedge_close(k, ierr); call expect(KEDGE_OK)
  call MPI_Finalize(ierr)
  print '(a)', trim(mode)//' passed'

contains

  subroutine expect(result, words)
    integer, intent(in) :: result
    character(*), intent(in), optional :: words
    if (ierr /= result) error stop 'unexpected result: '//kedge_error(k)
    if (present(words)) call assert(index(kedge_error(k), words) > 0, kedge_error(k))
  end subroutine

  subroutine assert(condition, what)
    logical, intent(in) :: condition
    character(*), intent(in) :: what
    if (.not. condition) error stop what
  end subroutine

  subroutine state()
    call kedge_field(k, 'field   ', field(1:128, :, :))
    call kedge_field(k, 'columns', columns(:, 2:3))
    call kedge_field(k, 'one column', columns(:, 5:5:2))
    call kedge_field(k, 'waves', waves(3:1:-1))
    call kedge_field(k, 'deep', deep(:, :, :, :, :, :, :, :, ::2))
    middles = words(:) (2:3)
    call kedge_texts(k, 'words', middles)
    words(:) (2:3) = middles
    call kedge_field(k, 'salt', cells%salt)
    call kedge_field(k, 'level', cells%levels(2))
    codes = cells%code
    call kedge_texts(k, 'code', codes)
    cells%code = codes
    call kedge_field(k, 'wet', cells%wet)
    associate (heat => cells%heat)
      call kedge_field(k, 'heat', heat)
    end associate
    call kedge_field(k, 'empty', empty)
    call kedge_field(k, 'i2', i2); call kedge_field(k, 'i8', i8); call kedge_field(k, 'i16', i16)
    call kedge_field(k, 'r10', r10); call kedge_field(k, 'r16', r16)
    call kedge_field(k, 'c8', c8); call kedge_field(k, 'c10', c10); call kedge_field(k, 'c16', c16)
    call kedge_field(k, 'l1', l1); call kedge_field(k, 'l2', l2); call kedge_field(k, 'l8', l8)
  end subroutine

  subroutine assumed_size(a)
    real, intent(inout) :: a(5, *)
    call kedge_field(k, 'x', a, ierr=ierr); call expect(KEDGE_EINVAL, 'assumed-size')
  end subroutine

  subroutine refusals()
    integer(int8), allocatable :: bytes(:)
    do while (kedge_saving(k, 1, ierr)); call kedge_field(k, 'x', unallocated); call state(); end do
    call expect(KEDGE_EINVAL, '"x" is not allocated')
    do while (kedge_saving(k, 1, ierr)); call assumed_size(columns); end do
    call expect(KEDGE_EINVAL, 'assumed-size')
    do while (kedge_saving(k, 1, ierr)); call kedge_old_bytes(k, 'x', bytes); end do
    call expect(KEDGE_EINVAL, 'cannot save')
    do while (kedge_saving(k, 1, ierr)); call kedge_cancel(k, 'no ice', ierr); end do
    call expect(KEDGE_EINVAL, 'no ice')
  end subroutine

  subroutine save()
    type(kedge_status_t) :: status
    call assert(.not. kedge_loading(k, info, ierr), 'a new job loads'); call expect(KEDGE_NONE)
    call refusals()
    do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call state(); end do
    call expect(KEDGE_OK)
    call kedge_skip(k, 'the ice is unstable', ierr); call expect(KEDGE_SKIPPED, 'the ice is unstable')

    do i = 1, 40
      field(:, :, i) = i
    end do
    columns = 3
    waves = [(1, 2), (3, 4), (5, 6)]
    deep = 7
    words = ['sea', 'ice', 'air']
    cells = [(cell_t(35 + i, 4*i, 9, [1, i, 3, 4], repeat(achar(64 + i), 3), i > 6), i=1, 9)]
    i2 = 1; i8 = 2; i16 = 3; r10 = 4; r16 = 5; c8 = (0, 6); c10 = (0, 7); c16 = (0, 8); l1 = .true.; l2 = .true.; l8 = .true.
    call kedge_write_path(k, 'notes/a.txt', path, ierr); call expect(KEDGE_OK)
    open (newunit=unit, file=path)
    write (unit, '(i0)') 42
    close (unit)
    do while (kedge_saving(k, 2_int64**40, ierr, KEDGE_REQUIRED)); call state(); end do
    call expect(KEDGE_OK)
    field = -1
    deep = -1
    call kedge_wait(k, KEDGE_SAVED, ierr, timeout_s=120d0, info=info); call expect(KEDGE_OK)
    call assert(info%step == 2_int64**40, 'the step waited for')

    call kedge_status(k, status, ierr); call expect(KEDGE_OK)
    call assert(status%saved%id == info%id .and. status%pause_s > 0 .and. len(status%mode) > 2, 'status')
    call kedge_advise(k, advice, ierr); call expect(KEDGE_OK)
    call kedge_advise_mpi(k, advice, MPI_COMM_WORLD, ierr); call expect(KEDGE_OK)
    call assert(iand(advice, KEDGE_STOP_NOW) == 0, 'advice')
  end subroutine

  ! Each has the size of what was saved, and another meaning.
  subroutine mismatches()
    integer :: counts(5, 2)
    real :: turned(2, 5), parts(6)
    do while (kedge_loading(k, info, ierr)); call kedge_field(k, 'columns', counts); end do
    call expect(KEDGE_EMISMATCH, 'type=(<i4), but was saved with type=(<f4)')
    do while (kedge_loading(k, info, ierr)); call kedge_field(k, 'columns', turned); end do
    call expect(KEDGE_EMISMATCH, 'shape=(2,5), but was saved with shape=(5,2)')
    do while (kedge_loading(k, info, ierr)); call kedge_field(k, 'waves', parts); end do
    call expect(KEDGE_EMISMATCH, 'saved with type=(<c8)')
  end subroutine

  subroutine load()
    integer(c_size_t) :: bytes
    integer(int8), allocatable :: raw(:)
    character(:), allocatable :: name, files
    logical :: is_file
    call kedge_probe(k, info, ierr); call expect(KEDGE_OK)
    call kedge_saved_size(k, 'field', bytes, ierr); call expect(KEDGE_OK)
    call assert(bytes == 8*128*100*40, 'saved size')
    files = ''
    do i = 1, 100
      call kedge_saved_entry(k, i, name, bytes, is_file, ierr)
      if (ierr /= KEDGE_OK) exit
      if (is_file) files = files//name
    end do
    call expect(KEDGE_NONE)
    call assert(i == 25 .and. files == 'notes/a.txt', '23 fields and a file')

    call mismatches()
    do while (kedge_loading(k, info, ierr))
      call assert(kedge_is_loading(k) .and. kedge_has(k, 'i2') .and. .not. kedge_has(k, 'i3'), 'has')
      call kedge_old_bytes(k, 'i8', raw)
      call state()
      call kedge_drop(k, 'never saved', ierr); call expect(KEDGE_OK)
    end do
    call expect(KEDGE_OK)
    call assert(info%step == 2_int64**40 .and. transfer(raw, i8) == 2, 'step and bytes')
    call assert(all([(all(nint(field(1:128, :, i)) == i), i=1, 40)]) .and. count(field > 0) == 128*100*40, 'field')
    call assert(all(nint(sum(columns, 1)) == [0, 15, 15, 0, 15, 0]), 'columns')
    call assert(all(nint(aimag(waves)) == [2, 4, 6]) .and. count(deep == 7) == 32, 'waves and deep')
    call assert(all(words == [' ea', ' ce', ' ir']), 'words')
    do i = 1, 9
      call assert(all(nint([cells(i)%salt, cells(i)%heat, cells(i)%depth]) == [35 + i, 4*i, 0]), 'reals of cells')
      call assert(all(cells(i)%levels == [0, i, 0, 0]) .and. (cells(i)%wet .eqv. i > 6), 'levels of cells')
      call assert(cells(i)%code == repeat(achar(64 + i), 3), 'codes of cells')
    end do
    call assert(all([int(i2), int(i8), int(i16), int(r10), int(r16)] == [1, 2, 3, 4, 5]), 'kinds of numbers')
    call assert(all([int(aimag(c8)), int(aimag(c10)), int(aimag(c16))] == [6, 7, 8]), 'kinds of complex numbers')
    call assert(logical(l1 .and. l2 .and. l8), 'kinds of logicals')
    call kedge_read_path(k, 'notes/a.txt', path, ierr); call expect(KEDGE_OK)
    open (newunit=unit, file=path, action='read')
    read (unit, *) i
    call assert(i == 42, 'file')
  end subroutine
end program
