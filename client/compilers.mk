# The compilers and their flags, for the source tree's Makefile and for the one in an install's share/kedge/src.

MPICC   ?= mpicc
MPIFC   ?= mpifort
OBJCOPY ?= objcopy

CFLAGS ?= -O2 -g
FFLAGS ?= -O2 -g
# CI sets WERROR=-Werror. Other compilers warn about other things, which must not stop a site's build.
WARN   := -Wall -Wextra $(WERROR)
# A function that an old libc does not declare would have its pointer cut to 32 bits.
C_WARN := $(WARN) -Werror=implicit-function-declaration

HAVE_MPICC := $(shell $(MPICC) $(CPPFLAGS) -Iclient/c -E client/fortran/communicator.c >/dev/null 2>&1 && echo yes)

define fill_version
	@mkdir -p $(@D)
	sed 's/@VERSION@/$(VERSION)/; s/@ABI@/$(ABI)/' $< >$@
endef
