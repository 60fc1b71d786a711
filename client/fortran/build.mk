# libkedge_fortran and kedge.mod, for the compiler $(FC) and the MPI behind $(MPICC).

ifeq ($(origin FC),default)
FC := $(MPIFC)
endif

FORTRAN     := $(BUILD)/obj/client/fortran
LIBFORTRAN  := $(BUILD)/lib/libkedge_fortran
FORTRAN_OBJ := $(addprefix $(FORTRAN)/,kedge_c.o kedge.o forward.o descriptor.o communicator.o)
# flang reads the modules that a module uses.
FORTRAN_MOD := $(BUILD)/include/kedge.mod $(BUILD)/include/kedge_c.mod

# gfortran passes descriptors to C correctly from version 12, and flang from 19.
FC_FAMILY := $(filter gfortran flang,$(shell $(FC) -E -P client/fortran/family.F90 2>/dev/null))
ifeq ($(FC_FAMILY),flang)
CFI_HEADER ?= $(abspath $(shell $(FC) -print-resource-dir)/../../../include/flang/ISO_Fortran_binding.h)
FC_WARN    :=
else
CFI_HEADER ?= $(shell $(FC) -print-file-name=include/ISO_Fortran_binding.h)
# kedge_field takes every kind of logical and number, not only those that C has.
FC_WARN    := $(WARN) -Wno-c-binding-type
endif

ifneq ($(and $(HAVE_MPICC),$(FC_FAMILY)),)
PARTS += $(FORTRAN_MOD) $(LIBFORTRAN).a $(LIBFORTRAN).so.$(ABI) $(LIBFORTRAN).so
else ifeq ($(origin FC),command line)
$(error the Fortran module needs FC to be gfortran 12 or flang 19 or later, and an MPICC that works)
endif

# Each compiler has its own, so a change of compiler changes this copy, and all is built again.
$(FORTRAN)/ISO_Fortran_binding.h: FORCE
	@install -C -D -m 644 $(CFI_HEADER) $@

$(FORTRAN)/kedge_c.o: client/fortran/kedge_c.f90 $(FORTRAN)/ISO_Fortran_binding.h
	$(FC) -fPIC -J$(@D) $(FC_WARN) $(FFLAGS) -c -o $@ $<

$(FORTRAN)/forward.o: $(FORTRAN)/kedge.o
$(FORTRAN)/%.o: client/fortran/%.F90 $(wildcard client/fortran/*.inc) $(FORTRAN)/kedge_c.o
	$(FC) -fPIC -J$(@D) $(FC_WARN) $(FFLAGS) -c -o $@ $<

$(FORTRAN)/%.o: client/fortran/%.c $(CORE_HEADERS) $(FORTRAN)/ISO_Fortran_binding.h
	$(MPICC) -std=gnu11 -fPIC -I$(BUILD)/include -I$(@D) $(WARN) $(CPPFLAGS) $(CFLAGS) -c -o $@ $<

$(FORTRAN_MOD): $(FORTRAN)/kedge.o
	install -D -m 644 $(FORTRAN)/$(@F) $@

$(LIBFORTRAN).a: $(FORTRAN_OBJ)
	@mkdir -p $(@D)
	$(AR) rcs $@ $^

# The program brings the Fortran runtime, of which a process should have only one.
$(LIBFORTRAN).so.$(ABI): $(FORTRAN_OBJ) $(LIBKEDGE)
	$(MPICC) -shared -Wl,-soname,$(@F) -Wl,-rpath,'$$ORIGIN' $(LDFLAGS) -o $@ $(FORTRAN_OBJ) -L$(@D) -lkedge

$(LIBFORTRAN).so: $(LIBFORTRAN).so.$(ABI)
	ln -sf $(<F) $@
