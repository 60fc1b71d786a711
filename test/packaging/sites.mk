# `make test-sites` builds the last commit as other sites would, and saves and restores with each build. It needs root.
# The scripts are not for test/run, since they make their own installs, and a build must have no time limit.

SITES := $(abspath $(BUILD))/sites
SITE_TESTS := $(addprefix site-,gcc8 clang-flang mpich amd64 arm64)

CONDA_mpich   := mpich=5.0.2
CONDA_lmod    := lmod=8.7.25
CONDA_modules := environment-modules=5.1.1

.PHONY: test-sites sites-dist $(SITE_TESTS)
test-sites: $(SITE_TESTS)

sites-dist: toolchain-mpich toolchain-lmod toolchain-modules
	$(MAKE) dist DIST="$(SITES)"

$(SITE_TESTS): site-%: sites-dist
	env -u MAKEFLAGS -u WERROR -u GOFLAGS RELEASE="$(SITES)/$(RELEASE)" TOOLCHAINS="$(TOOLCHAINS)" \
	  test/run/sandbox bash test/packaging/sites/$*.sh
