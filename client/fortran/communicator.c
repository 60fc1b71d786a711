/* The calls of kedge_mpi.h, for a Fortran communicator. */
#include <kedge_mpi.h>

int kedge_fortran_open_mpi(kedge_t **k, const char *job, MPI_Fint comm) { return kedge_open_mpi(k, job, MPI_Comm_f2c(comm)); }
int kedge_fortran_advise_mpi(kedge_t *k, unsigned *advice, MPI_Fint comm) { return kedge_advise_mpi(k, advice, MPI_Comm_f2c(comm)); }
