# libscr: SCR's C and Fortran interfaces. Fortran programs know it as libscrf.

SCR_HEADERS := $(BUILD)/include/scr.h $(BUILD)/include/scrf.h

ifeq ($(HAVE_MPICC),yes)
PARTS += $(SCR_HEADERS) $(BUILD)/lib/libscr.so $(BUILD)/lib/libscrf.so $(BUILD)/lib/cmake/scr/scrConfig.cmake
endif

$(SCR_HEADERS): $(BUILD)/include/%: client/scr/%
	install -D -m 644 $< $@

$(BUILD)/lib/cmake/scr/scrConfig.cmake: client/scr/scrConfig.cmake
	install -D -m 644 $< $@

$(BUILD)/lib/libscr.so: $(patsubst %.c,$(OBJ)/%.o,$(wildcard client/scr/*.c)) $(DROPIN_OBJECTS) $(LIBKEDGE)
	$(LINK_DROPIN)

$(BUILD)/lib/libscrf.so: $(BUILD)/lib/libscr.so
	ln -sf $(<F) $@
