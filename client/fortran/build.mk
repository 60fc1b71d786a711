# libkedge_fortran and kedge.mod, for the compiler $(FC) and the MPI behind $(MPICC).

ifeq ($(origin FC),default)
FC := $(MPIFC)
endif

FORTRAN     := $(OBJ)/client/fortran
LIBFORTRAN  := $(BUILD)/lib/libkedge_fortran
FORTRAN_OBJ := $(addprefix $(FORTRAN)/,kedge_c.o kedge.o forward.o descriptor.o stack.o communicator.o)
# flang reads the modules that a module uses.
FORTRAN_MOD := $(BUILD)/include/kedge.mod $(BUILD)/include/kedge_c.mod

# $(call fc_takes,FLAGS) is those flags, if the compiler accepts the probe with them.
fc_takes = $(shell env -- $(FC) $(1) -fsyntax-only client/fortran/probe.f90 >/dev/null 2>&1 && echo $(1))
# kedge_field takes every kind of logical and number, not only those that C has.
FC_WARN := $(call fc_takes,$(WARN) -Wno-c-binding-type)
# Where flang keeps it, and where gfortran does.
CFI_HEADER := $(firstword $(wildcard \
  $(abspath $(addsuffix /../../../include/flang/ISO_Fortran_binding.h,$(shell env -- $(FC) -print-resource-dir 2>/dev/null))) \
  $(shell env -- $(FC) -print-file-name=include/ISO_Fortran_binding.h 2>/dev/null)))

ifeq ($(HAVE_MPICC),)
LEFT_OUT := The Fortran, VeloC and SCR libraries are not built, since MPICC=$(MPICC) cannot compile with mpi.h
else ifeq ($(and $(CFI_HEADER),$(call fc_takes,-fPIC -J.)),)
LEFT_OUT := The Fortran module is not built, since $(FC) cannot pass descriptors to C. Set FC to gfortran 12 or flang 19, or later
else
PARTS += $(FORTRAN_MOD) $(LIBFORTRAN).a $(LIBFORTRAN).so.$(ABI) $(LIBFORTRAN).so $(BUILD)/lib/pkgconfig/kedge-fortran.pc
endif
ifeq ($(and $(LEFT_OUT),$(FC),$(origin FC)),command line)
$(error $(LEFT_OUT))
endif

$(BUILD)/lib/pkgconfig/kedge-fortran.pc: client/fortran/kedge-fortran.pc.in Makefile
	$(fill_version)

# Each compiler has its own, so a change of compiler changes this copy, and all is built again.
$(FORTRAN)/ISO_Fortran_binding.h: FORCE
	@install -C -D -m 644 $(CFI_HEADER) $@

$(FORTRAN)/kedge_c.o: client/fortran/kedge_c.f90 $(FORTRAN)/ISO_Fortran_binding.h
	$(FC) -fPIC -J$(@D) $(FC_WARN) $(FFLAGS) -c -o $@ $<

$(FORTRAN)/forward.o: $(FORTRAN)/kedge.o
$(FORTRAN)/%.o: client/fortran/%.F90 $(wildcard client/fortran/*.inc) $(FORTRAN)/kedge_c.o
	$(FC) -fPIC -J$(@D) $(FC_WARN) $(FFLAGS) -c -o $@ $<

$(FORTRAN)/%.o: client/fortran/%.c $(CORE_HEADERS) $(FORTRAN)/ISO_Fortran_binding.h
	$(MPICC) -std=gnu11 -fPIC -I$(BUILD)/include -I$(@D) $(C_WARN) $(CPPFLAGS) $(CFLAGS) -c -o $@ $<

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
