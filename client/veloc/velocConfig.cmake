# find_package(veloc), for a program that is relinked with Kedge.
include(CMakeFindDependencyMacro)
find_dependency(MPI)
if(NOT TARGET veloc::client)
  get_filename_component(_kedge_prefix "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)
  add_library(veloc::client SHARED IMPORTED)
  set_target_properties(veloc::client PROPERTIES
    IMPORTED_LOCATION "${_kedge_prefix}/lib/libveloc-client.so"
    INTERFACE_INCLUDE_DIRECTORIES "${_kedge_prefix}/include"
    INTERFACE_LINK_LIBRARIES "$<TARGET_NAME_IF_EXISTS:MPI::MPI_C>;$<TARGET_NAME_IF_EXISTS:MPI::MPI_CXX>")
endif()
