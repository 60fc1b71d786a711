! Calls every procedure of the module. `api save` and then `api restore`, on a fresh job.
! No array here has the target attribute, as in most existing models.
program api
  use, intrinsic :: iso_c_binding, only: c_size_t
  use, intrinsic :: iso_fortran_env, only: int8, int64, real64
  use kedge
  use mpi
  implicit none

  type :: cell_t
    real(real64) :: salt = 0, heat = 0
    integer :: levels(4) = 0
  end type

  type(kedge_t) :: k
  integer :: ierr, i, unit, advice
  character(16) :: mode
  character(:), allocatable :: path

  real(real64), allocatable :: field(:, :, :), unallocated(:), empty(:, :)
  real :: columns(5, 6) = 0
  complex :: waves(3) = 0
  integer(int8) :: deep(2, 1, 2, 1, 2, 1, 2, 1, 2) = 0
  logical :: flag = .false.
  character(7) :: words(3) = ''
  type(cell_t) :: cells(9)

  call MPI_Init(ierr)
  call get_command_argument(1, mode)
  allocate (field(-1:130, 0:99, 40), empty(3, 0), source=0d0)

  call kedge_open(k, ierr, job='api', run='r', rank=0, size=1, snapshot='sideways')
  call expect(KEDGE_EINVAL, '"sideways"')
  call kedge_close(k, ierr)
  call kedge_open(k, ierr, socket=repeat('/x', 3000), max_stall_s=1d0, required_timeout_s=1d0)
  call expect(KEDGE_EINVAL, "socket's path")
  call kedge_close(k, ierr)
  call kedge_checkpoint(k, 1, ierr); call expect(KEDGE_EINVAL)

  call kedge_open_mpi(k, 'api   ', MPI_COMM_WORLD, ierr); call expect(KEDGE_OK)
  call refusals()
  call kedge_protect(k, 'field   ', field, ierr); call expect(KEDGE_OK)
  call kedge_protect(k, 'columns', columns(:, 2:3), ierr); call expect(KEDGE_OK)
  call kedge_protect(k, 'one column', columns(:, 5:5:2), ierr); call expect(KEDGE_OK)
  call kedge_protect(k, 'waves', waves, ierr); call expect(KEDGE_OK)
  call kedge_protect(k, 'deep', deep, ierr); call expect(KEDGE_OK)
  call kedge_protect(k, 'flag', flag, ierr); call expect(KEDGE_OK)
  call kedge_protect(k, 'words', words, ierr); call expect(KEDGE_OK)
  call kedge_protect(k, 'cells', cells, ierr); call expect(KEDGE_OK)
  call kedge_protect(k, 'empty', empty, ierr); call expect(KEDGE_OK)
  call kedge_protect(k, 'dropped', columns(1, 1), ierr); call expect(KEDGE_OK)
  call kedge_unprotect(k, 'dropped', ierr); call expect(KEDGE_OK)
  if (mode == 'save') call save()
  if (mode == 'restore') call restore()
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

  ! gfortran would pass most of these to a Fortran procedure as a contiguous copy.
  subroutine refusals()
    type(cell_t), target :: pointed(4)
    real(real64), pointer :: heat(:)
    heat => pointed%heat
    call kedge_protect(k, 'x', field(1:128, :, :), ierr); call expect(KEDGE_EINVAL, '"x" is not contiguous')
    call kedge_protect(k, 'x', columns(2, :), ierr); call expect(KEDGE_EINVAL, 'not contiguous')
    call kedge_protect(k, 'x', waves(3:1:-1), ierr); call expect(KEDGE_EINVAL, 'not contiguous')
    call kedge_protect(k, 'x', cells%salt, ierr); call expect(KEDGE_EINVAL, 'not contiguous')
    call kedge_protect(k, 'x', cells%levels(2), ierr); call expect(KEDGE_EINVAL, 'not contiguous')
    call kedge_protect(k, 'x', words(:) (1:2), ierr); call expect(KEDGE_EINVAL, 'not contiguous')
    call kedge_protect(k, 'x', waves%im, ierr); call expect(KEDGE_EINVAL, 'not contiguous')
    call kedge_protect(k, 'x', heat, ierr); call expect(KEDGE_EINVAL, 'not contiguous')
    associate (salt => cells%salt)
      call kedge_protect(k, 'x', salt, ierr); call expect(KEDGE_EINVAL, 'not contiguous')
    end associate
    call kedge_protect(k, 'x', unallocated, ierr); call expect(KEDGE_EINVAL, 'not allocated')
    call assumed_size(columns)
    call kedge_checkpoint(k, 1, ierr); call expect(KEDGE_EINVAL, 'the last kedge_protect of "x" failed')
    call kedge_unprotect(k, 'x', ierr); call expect(KEDGE_OK)
    call kedge_unprotect(k, 'stranger', ierr); call expect(KEDGE_EINVAL, 'stranger')
  end subroutine

  subroutine assumed_size(a)
    real, intent(inout) :: a(5, *)
    call kedge_protect(k, 'x', a, ierr); call expect(KEDGE_EINVAL, 'assumed-size')
  end subroutine

  subroutine save()
    type(kedge_info_t) :: info
    type(kedge_status_t) :: status
    call kedge_restore(k, info, ierr); call expect(KEDGE_NONE)
    call kedge_checkpoint(k, 1, ierr, KEDGE_REQUIRED); call expect(KEDGE_OK)
    call kedge_skip(k, 'the ice is unstable', ierr); call expect(KEDGE_SKIPPED, 'the ice is unstable')

    field(:, :, :) = reshape([(i, i=1, size(field))], shape(field))
    columns = 3
    waves = (1, 2)
    deep = 7
    flag = .true.
    words = ['sea', 'ice', 'air']
    cells = cell_t(35, 4, [1, 2, 3, 4])
    call kedge_write_path(k, 'notes/a.txt', path, ierr); call expect(KEDGE_OK)
    open (newunit=unit, file=path)
    write (unit, '(i0)') 42
    close (unit)
    call kedge_checkpoint(k, 2_int64**40, ierr, KEDGE_REQUIRED + KEDGE_DEFERRED); call expect(KEDGE_OK)
    call kedge_before_write(k, ierr, 'field'); call expect(KEDGE_OK)
    field = -1
    call kedge_before_write(k, ierr); call expect(KEDGE_OK)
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
    type(kedge_info_t) :: info
    integer, target :: counts(5, 2)
    real, target :: turned(2, 5), parts(6)
    call kedge_protect(k, 'columns', counts, ierr); call expect(KEDGE_OK)
    call kedge_restore(k, info, ierr); call expect(KEDGE_EMISMATCH, 'type=(<i4), but was saved with type=(<f4)')
    call kedge_protect(k, 'columns', turned, ierr); call expect(KEDGE_OK)
    call kedge_restore(k, info, ierr); call expect(KEDGE_EMISMATCH, 'shape=(2,5), but was saved with shape=(5,2)')
    call kedge_protect(k, 'columns', columns(:, 2:3), ierr); call expect(KEDGE_OK)
    call kedge_protect(k, 'waves', parts, ierr); call expect(KEDGE_OK)
    call kedge_restore(k, info, ierr); call expect(KEDGE_EMISMATCH, 'saved with type=(<c8)')
    call kedge_protect(k, 'waves', waves, ierr); call expect(KEDGE_OK)
  end subroutine

  subroutine restore()
    type(kedge_info_t) :: info
    integer(c_size_t) :: bytes
    character(:), allocatable :: name, files
    logical :: is_file
    call kedge_probe(k, info, ierr); call expect(KEDGE_OK)
    call kedge_saved_size(k, 'field', bytes, ierr); call expect(KEDGE_OK)
    call assert(bytes == 8*size(field), 'saved size')
    files = ''
    do i = 1, 100
      call kedge_saved_entry(k, i, name, bytes, is_file, ierr)
      if (ierr /= KEDGE_OK) exit
      if (is_file) files = files//name
    end do
    call expect(KEDGE_NONE)
    call assert(i == 11 .and. files == 'notes/a.txt', 'nine regions and a file')

    call mismatches()
    call kedge_restore(k, info, ierr); call expect(KEDGE_OK)
    call assert(info%step == 2_int64**40, 'step')
    call assert(all(nint(field) == reshape([(i, i=1, size(field))], shape(field))), 'field')
    call assert(all(nint(sum(columns, 1)) == [0, 15, 15, 0, 15, 0]), 'columns')
    call assert(all(nint(aimag(waves)) == 2) .and. all(deep == 7) .and. flag, 'waves, deep and flag')
    call assert(all(words == ['sea', 'ice', 'air']), 'words')
    call assert(all(nint(cells%salt) == 35 .and. cells%levels(4) == 4), 'cells')
    call kedge_read_path(k, 'notes/a.txt', path, ierr); call expect(KEDGE_OK)
    open (newunit=unit, file=path, action='read')
    read (unit, *) i
    call assert(i == 42, 'file')
  end subroutine
end program
