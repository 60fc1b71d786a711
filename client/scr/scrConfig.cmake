# find_package(scr), for a program that is relinked with Kedge.
if(NOT TARGET scr::scr)
  get_filename_component(_kedge_prefix "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)
  add_library(scr::scr SHARED IMPORTED)
  set_target_properties(scr::scr PROPERTIES
    IMPORTED_LOCATION "${_kedge_prefix}/lib/libscr.so"
    INTERFACE_INCLUDE_DIRECTORIES "${_kedge_prefix}/include")
  add_library(scr::scrf INTERFACE IMPORTED)
  set_target_properties(scr::scrf PROPERTIES INTERFACE_LINK_LIBRARIES scr::scr)
endif()
