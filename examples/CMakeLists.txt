# cmake -S . -B build -DCMAKE_PREFIX_PATH=P && cmake --build build
cmake_minimum_required(VERSION 3.16)
project(kedge_examples C)

find_package(Kedge REQUIRED)
find_package(MPI REQUIRED COMPONENTS C)

add_executable(heat c/heat.c)
target_link_libraries(heat Kedge::kedge MPI::MPI_C)

add_executable(leapfrog c/leapfrog.c)
target_link_libraries(leapfrog Kedge::kedge MPI::MPI_C m)

add_executable(drifters files/drifters.c)
target_link_libraries(drifters Kedge::kedge_static MPI::MPI_C)

if(TARGET Kedge::fortran)
  enable_language(Fortran)
  find_package(MPI REQUIRED COMPONENTS Fortran)
  add_executable(coupled fortran/coupled.f90)
  target_link_libraries(coupled Kedge::fortran MPI::MPI_Fortran)
endif()
