! For build.mk: this compiles only if the compiler can pass a text and an array of any rank to C, as descriptors.
subroutine probe(u)
  use, intrinsic :: iso_c_binding
  implicit none
  real(c_double), intent(inout) :: u(4, 4)
  interface
    subroutine in_c(name, array) bind(c)
      import
      character(*, c_char), intent(in) :: name
      real(c_double), intent(inout) :: array(..)
    end subroutine
  end interface
  call in_c('u', u(::2, :))
end subroutine
