# Building at other sites

A model that tried 0.4.0 as a new user found that `make` stopped offline, with gcc 8, with flang and when cross-compiling, and that the binaries needed glibc 2.34. `make test-sites` now builds five ways from the archives of `make dist`, each in a network namespace with an empty module cache. Each build saves, loses a node with its disk, and must resume to an unbroken run's digest.

| Script in test/packaging/sites | What it builds and runs |
|---|---|
| gcc8 | The source, with gcc 8.5, glibc 2.28's and Linux 4.18's headers, and MPICH. gfortran 8 must be left out, and gfortran 12 adds the module later. |
| clang-flang | The source, with clang 14, flang 19 and Open MPI |
| mpich | The source, with gcc 12 and MPICH 5.0.2 |
| amd64 | The binaries, through Lmod and Environment Modules, with Fortran added. Then again on glibc 2.28's own loader, without the system calls that RHEL 8 lacks. |
| arm64 | The binaries, agents included, on glibc 2.28 under qemu-user. It has no MPI and no Fortran, and says nothing of Arm's weaker memory order. |

## What the builds found

- **Dropping `-Werror` was not harmless.** glibc 2.28 declares `reallocarray` only under `_GNU_SOURCE`. In the VeloC library, gcc 8 then took its result for an `int`, with only a warning. So an undeclared function stays an error everywhere, and the other warnings are errors only in CI.
- clang 14 refuses to use the value of an assignment to an atomic. Four lines did. We had guessed that clang would just work.
- Both archives were first named amd64, since make 4.3 does not give `$(shell)` the variables of its command line.

## Choices

| Question | Options | Choice |
|---|---|---|
| Binaries for an old glibc | A static `kedge` could not load libgcrypt, and libkedge.so needs a glibc anyway. A RHEL container needs an engine, and emulation for Arm. Debian's cross compiler links to 2.36. | conda-forge's compilers with its 2.28 sysroots, which need no root. They installed in 16 s, and take 1.2 GB. The others were not built. |
| Fortran in the binaries | A `.mod` file suits one compiler, and the library one MPI. | Ship none. Every install has their source, and a Makefile that includes the tree's own rules. VeloC and SCR come the same way. |
| Go modules | Committing `vendor/` would add about 18 MB. | Only the source archive has it, and is 7 MB. The binaries are built from that archive. |
| Which Fortran will do | Version macros named two compilers. Compiling the whole module would slow every `make`. | A probe of 14 lines, and the compiler's own ISO_Fortran_binding.h. gfortran 8 and 11 fail it. `make` says what it left out, and stops if `FC` was given. The probe cannot show that a compiler passes sections rightly; test/bindings does that. |
| Completions when cross-compiling | The build ran the new `kedge`. A second one for the host would double the build. | A small program prints cobra's scripts, which depend only on the name. A test compares them with `kedge completion`. |
| MPICH for the test | Debian's shares the system's `mpicc` alternatives with Open MPI. | conda-forge's, in a directory of its own. Its modules are for gfortran 15, so the test's model uses mpif.h. |
| Where CI runs it | As scripts of test/run, a Go build from nothing would have to meet their time limit on a busy machine. | A make target with no limit on builds, beside the other stages. |
| The modulefile | Lua serves only Lmod. | Tcl, which finds the install from its own path. |

## Spack

Neither Debian 12 nor conda-forge has Spack, so CI only lints the recipe. The project has no address to download from, so `make dist` puts the recipe beside the source archive, with its checksum.

It was tried once with Spack 1.2.3's source, in a namespace with no network. It passed `spack audit packages`, and concretized. It could not be installed as it stands, since Spack downloads its compiler wrapper, and its Go package failed with an external Go. A copy without the dependencies on C, Fortran and Go installed from the archive, with and without `+fortran`. So a build through Spack's compiler wrapper is untried.

## Cost

`make test-sites` took 48 to 80 s, and 230 to 460 s of CPU, on 32 busy cores with a partly warm Go cache. `make dist` alone took 370 s of CPU from a cold one. Each script also passed under test/run/stall, with stalls of 12 s.
