# libveloc-client: VeloC's C interface.

ifeq ($(HAVE_MPICC),yes)
PARTS += $(BUILD)/include/veloc.h $(BUILD)/lib/libveloc-client.so $(BUILD)/lib/cmake/veloc/velocConfig.cmake
endif

$(BUILD)/include/veloc.h: client/veloc/veloc.h
	install -D -m 644 $< $@

$(BUILD)/lib/cmake/veloc/velocConfig.cmake: client/veloc/velocConfig.cmake
	install -D -m 644 $< $@

$(BUILD)/lib/libveloc-client.so: $(patsubst %.c,$(OBJ)/%.o,$(wildcard client/veloc/*.c)) $(DROPIN_OBJECTS) $(LIBKEDGE)
	$(LINK_DROPIN)
