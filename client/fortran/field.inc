! One specific procedure of kedge_field, for arrays and scalars of one type. descriptor.c does its work.
#define ARGUMENTS k, name, array, global_shape, offset, halo, halo_after, array_name, same, ierr
#if defined(FORWARD)
subroutine NAME(ARGUMENTS)
  use, intrinsic :: iso_c_binding
  use kedge, only: kedge_t
  implicit none
#include "arguments.inc"
#ifdef WHOLE
  allocatable :: array
#endif
  interface
    subroutine in_c(ARGUMENTS) &
      bind(c, name=LABEL)
      import
#include "arguments.inc"
    end subroutine
    subroutine kedge_check_span(k, name, array)
      import
      type(kedge_t), intent(in) :: k
      character(*), intent(in) :: name
      type(*) :: array(..)
    end subroutine
  end interface
  call kedge_check_span(k, name, array)
  if (present(array_name)) then ! gfortran 12 cannot compile a call that passes an optional string on to C
    call in_c(k, name, array, global_shape, offset, halo, halo_after, trim(array_name), same, ierr)
  else
    call in_c(k, name, array, global_shape, offset, halo, halo_after, same=same, ierr=ierr)
  end if
#elif defined(__GFORTRAN__)
subroutine NAME(ARGUMENTS) ! see forward.F90
  import
#include "arguments.inc"
#ifdef WHOLE
  allocatable :: array
#endif
#else
subroutine NAME(ARGUMENTS) &
  bind(c, name=LABEL)
  import
#include "arguments.inc"
#endif
end subroutine
#undef NAME
#undef LABEL
#undef TYPE
#undef WHOLE
