subroutine print_step(step) bind(c)
  use iso_c_binding
  integer(c_int), value :: step
  print '(i0)', step
end subroutine
