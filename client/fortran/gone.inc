! The calls that remembered addresses. None is defined, so the linker's error names what has replaced it.
subroutine kedge_protect(k, name, array, ierr) &
  bind(c, name='kedge_protect_has_gone__use_kedge_field__see_CHANGELOG')
  type(*), dimension(..), optional :: k, name, array, ierr
end subroutine
subroutine kedge_protect_block(k, name, array, global_shape, offset, ierr, halo, halo_after, array_name) &
  bind(c, name='kedge_protect_block_has_gone__use_kedge_field__see_CHANGELOG')
  type(*), dimension(..), optional :: k, name, array, global_shape, offset, ierr, halo, halo_after, array_name
end subroutine
subroutine kedge_protect_same(k, name, array, ierr) &
  bind(c, name='kedge_protect_same_has_gone__use_kedge_field__see_CHANGELOG')
  type(*), dimension(..), optional :: k, name, array, ierr
end subroutine
subroutine kedge_protect_output(k, path, ierr) &
  bind(c, name='kedge_protect_output_has_gone__use_kedge_output_path__see_CHANGELOG')
  type(*), dimension(..), optional :: k, path, ierr
end subroutine
subroutine kedge_unprotect(k, name, ierr) &
  bind(c, name='kedge_unprotect_has_gone__use_kedge_drop__see_CHANGELOG')
  type(*), dimension(..), optional :: k, name, ierr
end subroutine
subroutine kedge_checkpoint(k, step, ierr, flags) &
  bind(c, name='kedge_checkpoint_has_gone__use_kedge_saving__see_CHANGELOG')
  type(*), dimension(..), optional :: k, step, ierr, flags
end subroutine
subroutine kedge_before_write(k, ierr, name) &
  bind(c, name='kedge_before_write_has_gone__use_kedge_saving__see_CHANGELOG')
  type(*), dimension(..), optional :: k, ierr, name
end subroutine
subroutine kedge_restore(k, info, ierr) &
  bind(c, name='kedge_restore_has_gone__use_kedge_loading__see_CHANGELOG')
  type(*), dimension(..), optional :: k, info, ierr
end subroutine
