# `make dist` writes the release archives of the last commit: its source, and binaries for glibc 2.28.
# It needs git, micromamba and x86-64. `make archive` packs this machine's own build. See journal/building-at-sites.md.

DIST    ?= dist
RELEASE := kedge-$(VERSION)
ARCHIVE  = $(RELEASE)-linux-$(or $(GOARCH),$(shell $(GO) env GOARCH))

.PHONY: dist dist-source dist-amd64 dist-arm64 archive
dist: dist-source dist-amd64 dist-arm64

# $(call pack,NAME) turns that directory of $(DIST) into an archive and its checksum.
pack = cd "$(DIST)" && tar --owner=0 --group=0 --mode=go-w --sort=name --remove-files -czf $(1).tar.gz $(1) && sha256sum $(1).tar.gz >$(1).tar.gz.sha256

# The archive is a prefix: unpack it anywhere.
archive: all
	rm -rf "$(DIST)/$(ARCHIVE)"
	$(call stage,$(DIST)/$(ARCHIVE))
	$(call pack,$(ARCHIVE))

# With the Go modules, so that it builds offline. The Spack repository beside it holds its checksum.
dist-source:
	rm -rf "$(DIST)/$(RELEASE)"
	mkdir -p "$(DIST)/$(RELEASE)"
	git archive HEAD | tar -x -C "$(DIST)/$(RELEASE)"
	$(GO) -C "$(DIST)/$(RELEASE)" mod vendor
	$(call pack,$(RELEASE))
	cp -r packaging/spack_repo "$(DIST)"
	cd "$(DIST)" && sed -i "s/@VERSION@/$(VERSION)/; s/@SHA256@/$$(cut -c-64 $(RELEASE).tar.gz.sha256)/" spack_repo/kedge/packages/kedge/package.py

# Tools from conda-forge. $(TOOLCHAINS)/NAME has the packages of CONDA_NAME, and is made again when they change.
TOOLCHAINS  ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/kedge-ci/toolchains
CONDA_amd64 := gcc_impl_linux-64=8.5 gfortran_impl_linux-64=8.5 sysroot_linux-64=2.28
CONDA_arm64 := gcc_impl_linux-aarch64=14.3 sysroot_linux-aarch64=2.28

toolchain-%: FORCE
	@mkdir -p "$(TOOLCHAINS)"
	@cd "$(TOOLCHAINS)" && flock . sh -c 'grep -qsxF "$$1" $*/packages || \
	  { rm -rf $* && micromamba create -qy -p "$$PWD/$*" -c conda-forge $$1 && echo "$$1" >$*/packages; }' sh "$(CONDA_$*)"

dist-amd64: tools = $(TOOLCHAINS)/amd64/bin/x86_64-conda-linux-gnu
dist-arm64: tools = $(TOOLCHAINS)/arm64/bin/aarch64-conda-linux-gnu
# Built from the source archive, and without MPI. gcc's built-in specs replace conda's, which put its own directory in every binary's search path.
dist-amd64 dist-arm64: dist-%: dist-source toolchain-%
	set -e; work=$$(mktemp -d); trap 'rm -rf "$$work"' EXIT; \
	tar -xzf "$(DIST)/$(RELEASE).tar.gz" -C "$$work" --strip-components=1; \
	$(tools)-gcc -dumpspecs >"$$work/specs"; \
	$(MAKE) -C "$$work" archive DIST="$$(realpath "$(DIST)")" BUILD=build KEDGE=bin/kedge MPICC=false WERROR= \
	  GOARCH=$* GOFLAGS="-trimpath -ldflags=-extldflags=-specs=$$work/specs" LDFLAGS="-specs=$$work/specs" \
	  CC=$(tools)-gcc AR=$(tools)-ar OBJCOPY=$(tools)-objcopy
