! Kedge for Fortran: the calls of kedge.h as subroutines. See docs/integrate.md.
!
! Each takes the C call's arguments, then ierr for its result, then the optional ones.
module kedge
  use kedge_c
  use mpi_f08, only: MPI_Comm
  implicit none
  private

  public :: kedge_info_t, kedge_open, kedge_open_mpi, kedge_close, kedge_error
  public :: kedge_protect, kedge_protect_block, kedge_protect_same, kedge_protect_output
  public :: kedge_layout_changed, kedge_uncovered
  public :: kedge_unprotect, kedge_checkpoint, kedge_skip, kedge_before_write, kedge_wait
  public :: kedge_status, kedge_advise, kedge_advise_mpi
  public :: kedge_probe, kedge_saved_size, kedge_saved_entry, kedge_restore, kedge_write_path, kedge_read_path

  integer, parameter, public :: KEDGE_OK = 0, KEDGE_NONE = 1, KEDGE_SKIPPED = 2
  integer, parameter, public :: KEDGE_EINVAL = -1, KEDGE_ENOAGENT = -2, KEDGE_EMISMATCH = -3, KEDGE_EREPLACED = -4
  integer, parameter, public :: KEDGE_ETIMEOUT = -5, KEDGE_ELOST = -6, KEDGE_EUNREACHABLE = -7, KEDGE_ENOROOM = -8
  integer, parameter, public :: KEDGE_EDENIED = -9, KEDGE_EUNSAFE = -10, KEDGE_ESYSTEM = -11
  integer, parameter, public :: KEDGE_DEFERRED = 1, KEDGE_PIN = 2, KEDGE_REQUIRED = 4, KEDGE_REPLACE = 8
  integer, parameter, public :: KEDGE_SAVED = 1, KEDGE_DURABLE = 2
  integer, parameter, public :: KEDGE_CHECKPOINT_NOW = 1, KEDGE_STOP_NOW = 2

  integer(c_size_t), parameter :: path_max = 4096

  ! handle_t of descriptor.c.
  type, bind(c), public :: kedge_t
    private
    type(c_ptr) :: core = c_null_ptr
  end type

  type, public :: kedge_status_t
    type(kedge_info_t) :: saved, durable
    integer(c_int64_t) :: skips
    real(c_double) :: pause_s, stall_s
    character(:), allocatable :: mode, mode_reason, skip_reason
  end type

  interface
    ! intent(inout) makes an expression or a vector subscript a compile-time error.
    subroutine kedge_protect(k, name, array, ierr) bind(c, name='kedge_fortran_protect')
      import
      type(kedge_t), intent(inout) :: k
      character(len=*, kind=c_char), intent(in) :: name
      type(*), dimension(..), intent(inout), target :: array
      integer(c_int), intent(out) :: ierr
    end subroutine

    ! offset counts the cells before the block's first, without its halo. The lists are integers of 4 or 8 bytes.
    subroutine kedge_protect_block(k, name, array, global_shape, offset, ierr, halo, halo_after, array_name) &
      bind(c, name='kedge_fortran_protect_block')
      import
      type(kedge_t), intent(inout) :: k
      character(len=*, kind=c_char), intent(in) :: name
      type(*), dimension(..), intent(inout), target :: array
      type(*), dimension(..), intent(in) :: global_shape, offset
      integer(c_int), intent(out) :: ierr
      type(*), dimension(..), intent(in), optional :: halo, halo_after
      character(len=*, kind=c_char), intent(in), optional :: array_name
    end subroutine

    subroutine kedge_protect_same(k, name, array, ierr) bind(c, name='kedge_fortran_protect_same')
      import
      type(kedge_t), intent(inout) :: k
      character(len=*, kind=c_char), intent(in) :: name
      type(*), dimension(..), intent(inout), target :: array
      integer(c_int), intent(out) :: ierr
    end subroutine
  end interface

  interface kedge_open_mpi
    module procedure open_mpi, open_mpi_f08
  end interface

  interface kedge_advise_mpi
    module procedure advise_mpi, advise_mpi_f08
  end interface

  interface kedge_checkpoint
    module procedure checkpoint_32, checkpoint_64
  end interface

contains

  subroutine kedge_open(k, ierr, job, run, rank, size, socket, snapshot, max_stall_s, required_timeout_s)
    type(kedge_t), intent(out) :: k
    integer, intent(out) :: ierr
    character(*), intent(in), optional :: job, run, socket, snapshot
    integer, intent(in), optional :: rank, size
    real(c_double), intent(in), optional :: max_stall_s, required_timeout_s
    character(:, c_char), allocatable, target :: c_job, c_run, c_socket, c_snapshot
    type(c_options_t) :: options

    if (present(job)) call point(options%job, c_job, job)
    if (present(run)) call point(options%run, c_run, run)
    if (present(socket)) call point(options%socket, c_socket, socket)
    if (present(snapshot)) call point(options%snapshot, c_snapshot, snapshot)
    if (present(rank)) options%rank = rank
    if (present(size)) options%size = size
    if (present(max_stall_s)) options%max_stall_s = max_stall_s
    if (present(required_timeout_s)) options%required_timeout_s = required_timeout_s
    ierr = c_open(k%core, options)
  contains
    subroutine point(field, storage, text)
      type(c_ptr), intent(out) :: field
      character(:, c_char), allocatable, target, intent(out) :: storage
      character(*), intent(in) :: text
      storage = to_c(text)
      field = c_loc(storage)
    end subroutine
  end subroutine

  subroutine open_mpi(k, job, comm, ierr)
    type(kedge_t), intent(out) :: k
    character(*), intent(in) :: job
    integer, intent(in) :: comm
    integer, intent(out) :: ierr
    ierr = c_open_mpi(k%core, to_c(job), comm)
  end subroutine

  subroutine open_mpi_f08(k, job, comm, ierr)
    type(kedge_t), intent(out) :: k
    character(*), intent(in) :: job
    type(MPI_Comm), intent(in) :: comm
    integer, intent(out) :: ierr
    call open_mpi(k, job, comm%MPI_VAL, ierr)
  end subroutine

  subroutine kedge_close(k, ierr)
    type(kedge_t), intent(inout) :: k
    integer, intent(out) :: ierr
    ierr = c_close(k%core)
    k%core = c_null_ptr
  end subroutine

  function kedge_error(k) result(message)
    type(kedge_t), intent(in) :: k
    character(:), allocatable :: message
    message = from_c_pointer(c_error(k%core))
  end function

  subroutine kedge_protect_output(k, path, ierr)
    type(kedge_t), intent(inout) :: k
    character(*), intent(in) :: path
    integer, intent(out) :: ierr
    ierr = c_protect_output(k%core, to_c(path))
  end subroutine

  subroutine kedge_unprotect(k, name, ierr)
    type(kedge_t), intent(inout) :: k
    character(*), intent(in) :: name
    integer, intent(out) :: ierr
    ierr = c_unprotect(k%core, to_c(name))
  end subroutine

  subroutine checkpoint_64(k, step, ierr, flags)
    type(kedge_t), intent(inout) :: k
    integer(c_int64_t), intent(in) :: step
    integer, intent(out) :: ierr
    integer, intent(in), optional :: flags
    integer(c_int) :: bits
    bits = 0
    if (present(flags)) bits = flags
    ierr = c_checkpoint(k%core, step, bits)
  end subroutine

  subroutine checkpoint_32(k, step, ierr, flags)
    type(kedge_t), intent(inout) :: k
    integer(c_int32_t), intent(in) :: step
    integer, intent(out) :: ierr
    integer, intent(in), optional :: flags
    call checkpoint_64(k, int(step, c_int64_t), ierr, flags)
  end subroutine

  subroutine kedge_skip(k, why, ierr)
    type(kedge_t), intent(inout) :: k
    character(*), intent(in) :: why
    integer, intent(out) :: ierr
    ierr = c_skip(k%core, to_c(why))
  end subroutine

  subroutine kedge_before_write(k, ierr, name)
    type(kedge_t), intent(inout) :: k
    integer, intent(out) :: ierr
    character(*), intent(in), optional :: name
    if (present(name)) then
      ierr = c_before_write(k%core, to_c(name))
    else
      ierr = c_before_write(k%core)
    end if
  end subroutine

  subroutine kedge_wait(k, level, ierr, timeout_s, info)
    type(kedge_t), intent(inout) :: k
    integer, intent(in) :: level
    integer, intent(out) :: ierr
    real(c_double), intent(in), optional :: timeout_s
    type(kedge_info_t), intent(out), optional :: info
    real(c_double) :: limit
    limit = -1
    if (present(timeout_s)) limit = timeout_s
    ierr = c_wait(k%core, level, limit, info)
  end subroutine

  subroutine kedge_status(k, status, ierr)
    type(kedge_t), intent(inout) :: k
    type(kedge_status_t), intent(out) :: status
    integer, intent(out) :: ierr
    type(c_status_t) :: raw
    ierr = c_status(k%core, raw)
    status%saved = raw%saved
    status%durable = raw%durable
    status%skips = raw%skips
    status%pause_s = raw%pause_s
    status%stall_s = raw%stall_s
    status%mode = from_c(raw%mode)
    status%mode_reason = from_c(raw%mode_reason)
    status%skip_reason = from_c(raw%skip_reason)
  end subroutine

  subroutine kedge_advise(k, advice, ierr)
    type(kedge_t), intent(inout) :: k
    integer, intent(out) :: advice, ierr
    advice = 0
    ierr = c_advise(k%core, advice)
  end subroutine

  subroutine advise_mpi(k, advice, comm, ierr)
    type(kedge_t), intent(inout) :: k
    integer, intent(in) :: comm
    integer, intent(out) :: advice, ierr
    advice = 0
    ierr = c_advise_mpi(k%core, advice, comm)
  end subroutine

  subroutine advise_mpi_f08(k, advice, comm, ierr)
    type(kedge_t), intent(inout) :: k
    type(MPI_Comm), intent(in) :: comm
    integer, intent(out) :: advice, ierr
    call advise_mpi(k, advice, comm%MPI_VAL, ierr)
  end subroutine

  subroutine kedge_probe(k, info, ierr)
    type(kedge_t), intent(inout) :: k
    type(kedge_info_t), intent(out) :: info
    integer, intent(out) :: ierr
    ierr = c_probe(k%core, info)
  end subroutine

  subroutine kedge_saved_size(k, name, bytes, ierr)
    type(kedge_t), intent(inout) :: k
    character(*), intent(in) :: name
    integer(c_size_t), intent(out) :: bytes
    integer, intent(out) :: ierr
    bytes = 0
    ierr = c_saved_size(k%core, to_c(name), bytes)
  end subroutine

  ! index counts from 1.
  subroutine kedge_saved_entry(k, index, name, bytes, is_file, ierr)
    type(kedge_t), intent(inout) :: k
    integer, intent(in) :: index
    character(:), allocatable, intent(out) :: name
    integer(c_size_t), intent(out) :: bytes
    logical, intent(out) :: is_file
    integer, intent(out) :: ierr
    type(c_ptr) :: address
    integer(c_int) :: file
    name = ''
    bytes = 0
    file = 0
    ierr = c_saved_entry(k%core, int(index - 1, c_size_t), address, bytes, file)
    if (ierr == KEDGE_OK) name = from_c_pointer(address)
    is_file = file /= 0
  end subroutine

  subroutine kedge_restore(k, info, ierr)
    type(kedge_t), intent(inout) :: k
    type(kedge_info_t), intent(out) :: info
    integer, intent(out) :: ierr
    ierr = c_restore(k%core, info)
  end subroutine

  subroutine kedge_layout_changed(k, changed, ierr)
    type(kedge_t), intent(inout) :: k
    logical, intent(out) :: changed
    integer, intent(out) :: ierr
    integer(c_int) :: answer
    answer = 0
    ierr = c_layout_changed(k%core, answer)
    changed = answer /= 0
  end subroutine

  subroutine kedge_uncovered(k, name, cells, ierr)
    type(kedge_t), intent(inout) :: k
    character(*), intent(in) :: name
    integer(c_int64_t), intent(out) :: cells
    integer, intent(out) :: ierr
    cells = 0
    ierr = c_uncovered(k%core, to_c(name), cells)
  end subroutine

  subroutine kedge_write_path(k, name, path, ierr)
    type(kedge_t), intent(inout) :: k
    character(*), intent(in) :: name
    character(:), allocatable, intent(out) :: path
    integer, intent(out) :: ierr
    character(kind=c_char) :: buffer(path_max)
    ierr = c_write_path(k%core, to_c(name), buffer, path_max)
    if (ierr /= KEDGE_OK) buffer(1) = c_null_char
    path = from_c(buffer)
  end subroutine

  subroutine kedge_read_path(k, name, path, ierr)
    type(kedge_t), intent(inout) :: k
    character(*), intent(in) :: name
    character(:), allocatable, intent(out) :: path
    integer, intent(out) :: ierr
    character(kind=c_char) :: buffer(path_max)
    ierr = c_read_path(k%core, to_c(name), buffer, path_max)
    if (ierr /= KEDGE_OK) buffer(1) = c_null_char
    path = from_c(buffer)
  end subroutine
end module
