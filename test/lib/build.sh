# Compiles test programs against the install $P. Always loaded.

# build SOURCE [NAME [FLAG...]]: makes $T/NAME, or $T/model. What the source includes chooses the compiler and the libraries.
# A bare SOURCE lies beside the script, or in $PROGRAMS.
build() {
  local source=$1 compiler=cc libraries=(-lkedge -lm -pthread)
  [[ $source == */* ]] || { source=$HERE/$1; [ -e "$source" ] || source=$PROGRAMS/$1; }
  case $source:$(grep '^#include' "$source") in
    *.f90:*) compiler=mpif90 libraries=(-J"$T" -lkedge_fortran -lkedge) ;;
    *[\<\"]scr.h*) compiler=mpicc libraries=(-lscr) ;;
    *[\<\"]veloc.h*) compiler=mpicc libraries=(-lveloc-client) ;;
    *mpi.h*) compiler=mpicc ;;
    *[\</]fuse*.h*) libraries=($(pkg-config --cflags --libs fuse3)) ;;
  esac
  $compiler -O2 -o "$T/${2:-model}" "$source" -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" "${@:3}" "${libraries[@]}" || no_setup "cannot build $1"
}
# build_rank [NAME]: makes $T/rank, the scripted rank of programs/rank.c. The runner has compiled it for each install.
build_rank() { cp --remove-destination "$RANK_PROGRAMS/$(basename "$P")" "$T/${1:-rank}" || no_setup "no rank program"; }
