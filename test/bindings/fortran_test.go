package bindings_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// compiler is a Fortran compiler, and the prefix that has the module which it built.
type compiler struct {
	command, prefix string
	flags           []string
}

func eachCompiler(t *testing.T, test func(*testing.T, compiler)) {
	t.Parallel()
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	t.Run("gfortran", func(t *testing.T) {
		t.Parallel()
		test(t, compiler{"gfortran", testenv.Prefix(t), []string{"-Wall", "-Werror"}})
	})
	t.Run("flang", func(t *testing.T) {
		t.Parallel()
		testenv.Need(t, "flang-19")
		require.NoError(t, testenv.Make("FC=flang-new-19", "BUILD=build/flang",
			"build/flang/include/kedge.mod", "build/flang/include/kedge_c.mod", "build/flang/lib/libkedge_fortran.so"))
		test(t, compiler{"flang-new-19", testenv.Path("build", "flang"), nil})
	})
}

// link returns the command that makes the file "program" in its own directory.
func (c compiler) link(t *testing.T, args ...string) *exec.Cmd {
	lib := filepath.Join(c.prefix, "lib")
	cmd := testenv.Command(t, "mpifort", slices.Concat([]string{"-o", "program", "-I" + filepath.Join(c.prefix, "include")}, args,
		[]string{"-L" + lib, "-Wl,-rpath," + lib, "-lkedge_fortran", "-lkedge"})...)
	cmd.Dir, cmd.Env = t.TempDir(), append(cmd.Env, "OMPI_FC="+c.command)
	return cmd
}

func (c compiler) build(t *testing.T, args ...string) string {
	cmd := c.link(t, append(args, c.flags...)...)
	testenv.Output(t, cmd)
	return filepath.Join(cmd.Dir, "program")
}

// try builds a program of a few statements.
func (c compiler) try(t *testing.T, statements string) (string, error) {
	source := filepath.Join(t.TempDir(), "try.f90")
	require.NoError(t, os.WriteFile(source, []byte("use kedge\ntype(kedge_t) k\n"+statements+"\nend\n"), 0o600))
	out, err := c.link(t, source).CombinedOutput()
	return string(out), err
}

func TestFortran(t *testing.T) {
	eachCompiler(t, func(t *testing.T, c compiler) {
		program := c.build(t, "-O3", testdata("api.f90"))
		cluster := localtest.Up(t, local.Config{Nodes: 2})
		for _, mode := range []string{"save", "load"} {
			require.Contains(t, testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 1, program, mode)), mode+" passed")
		}
	})
}

func TestFortranComponentsOfRecords(t *testing.T) {
	eachCompiler(t, func(t *testing.T, c compiler) {
		program := c.build(t, "-O2", testdata("sections.f90"))
		require.Equal(t, "12 passed\n", testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 1, program)))
	})
}

func TestEachFormOfFortranArgumentIsExactOrRefused(t *testing.T) {
	eachCompiler(t, func(t *testing.T, c compiler) {
		if c.command == "gfortran" {
			c.flags = []string{"-ffree-line-length-none"}
		}
		for _, level := range []string{"-O0", "-O3"} {
			program := c.build(t, level, testdata("forms.F90"))
			out := testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 1, program))
			verdicts := regexp.MustCompile(`(?m)^(.+?) = (.*)$`).FindAllStringSubmatch(out, -1)
			require.GreaterOrEqual(t, len(verdicts), 75, out)
			for _, v := range verdicts {
				want := "^exact$"
				if strings.HasPrefix(v[1], "text") {
					want = "^refused: .*(give kedge_texts|name the component itself)"
				} else if c.command == "gfortran" && (strings.HasPrefix(v[1], "view") || strings.HasPrefix(v[1], "selected")) {
					want += "|^refused: .*name the component itself"
				}
				require.Regexp(t, want, v[2], v[1])
			}
			// Where a program misreads its own array, "exact" says that Kedge saved what it reads.
			require.Equal(t, c.command == "gfortran", regexp.MustCompile(`misreads.*: T`).MatchString(out), out)
		}
	})
}

func TestFortranStateThatMovesResumesExactly(t *testing.T) {
	eachCompiler(t, func(t *testing.T, c compiler) {
		heap, stack := c.build(t, "-O2", "-fno-stack-arrays", testdata("patterns.f90")), c.build(t, "-O2", "-fstack-arrays", testdata("patterns.f90"))
		run := func(t *testing.T, cluster *local.Cluster, mode string, argv ...string) string {
			return testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 1, append([]string{"prlimit", "--stack=200000000", "env", "KEDGE_SNAPSHOT=" + mode}, argv...)...))
		}
		want, found := strings.CutPrefix(run(t, localtest.Up(t, local.Config{Nodes: 2}), "copy", heap, "6"), "copy 0: ")
		require.True(t, found, want)
		for name, argv := range map[string][]string{
			"copy/heap": {heap}, "cow/stack": {stack},
			"cow/unmapped": {"MALLOC_MMAP_THRESHOLD_=100000", heap},
			"cow/reused":   {"MALLOC_MMAP_MAX_=0", "MALLOC_TRIM_THRESHOLD_=1000000000", heap},
		} {
			t.Run(name, func(t *testing.T) {
				mode, _, _ := strings.Cut(name, "/") // the rest says what becomes of the compiler's copies
				needMode(t, mode)
				cluster := localtest.Up(t, local.Config{Nodes: 2})
				run(t, cluster, mode, append(argv, "3")...)
				require.Equal(t, mode+" 3: "+want, run(t, cluster, mode, append(argv, "6")...))
			})
		}
	})
}

// The second launch's files begin with one row more than the checkpoint has, and the program empties some.
func TestUnitsThatAreOpenAtTheLoadGoOnFromTheSavedRows(t *testing.T) {
	eachCompiler(t, func(t *testing.T, c compiler) {
		program := c.build(t, testdata("units.f90"))
		files := strings.Fields("direct unended unit111 unit112 unit113 unit121 unit122 unit123 unit211 unit212 unit213 unit221 unit222 unit223")
		job := func(outputs []string, steps ...string) (dir string) {
			dir = t.TempDir()
			args := []string{"run", "--dir", localtest.Up(t, local.Config{Nodes: 2}).Dir(), "--ranks", "1"}
			for _, name := range outputs {
				args = append(args, "--output", name)
			}
			for _, last := range steps {
				cmd := testenv.Command(t, testenv.Kedge(t), append(args, "--", program, last)...)
				cmd.Dir = dir
				out, err := cmd.CombinedOutput()
				require.NoError(t, err, string(out))
				require.NotContains(t, string(out), "launch 2")
			}
			return dir
		}
		unbroken, resumed := job(nil, "4"), job(files, "2", "4")
		for _, name := range files {
			want, err := os.ReadFile(filepath.Join(unbroken, name))
			require.NoError(t, err)
			got, err := os.ReadFile(filepath.Join(resumed, name))
			require.NoError(t, err)
			require.Equal(t, want, got, name)
		}
	})
}

func TestFixedFormWithCommonBlocksChangesItsRanks(t *testing.T) {
	eachCompiler(t, func(t *testing.T, c compiler) {
		program, dir := c.build(t, "-O2", testdata("common.f")), t.TempDir()
		cluster := localtest.Up(t, local.Config{Nodes: 2})
		for _, ranks := range []int{2, 3, 3, 1, 4} {
			cmd := testenv.MPIRun(t, cluster.Dir(), ranks, program)
			cmd.Dir = dir
			testenv.Output(t, cmd)
		}
		log, err := os.ReadFile(filepath.Join(dir, "LOG.TXT"))
		require.NoError(t, err)
		require.Equal(t, "1 ON 2\n2 ON 3\n3 ON 3\n4 ON 1\n5 ON 4\nUNSAVED\n", string(log))
	})
}

// A load could not reach an expression, and a derived type's bytes may be addresses.
func TestFortranRefusesExpressionsAndDerivedTypes(t *testing.T) {
	const declarations = `type plain_t; real x; end type
type deep_t; real, allocatable :: u(:), time; end type
type(plain_t) cell, cells(9)
type(deep_t) tile, tiles(3)
class(*), allocatable :: anything
real a(3, 3)
real, parameter :: pi = 3
call kedge_field(k, 'a', %s)`
	eachCompiler(t, func(t *testing.T, c compiler) {
		for _, argument := range []string{"a", "cells%x", "tile%time"} {
			out, err := c.try(t, fmt.Sprintf(declarations, argument))
			require.NoError(t, err, out)
		}
		for _, argument := range []string{"a + 1", "(a)", "a([1, 3], 1)", "transpose(a)", "2.0", "pi", "cell", "cells", "tile", "tiles", "anything"} {
			out, err := c.try(t, fmt.Sprintf(declarations, argument))
			require.Error(t, err, argument)
			require.Regexp(t, `INTENT|(?i)no specific subroutine`, out, argument)
		}
	})
}

// gfortran misplaces some of these, and no check at run time could tell.
func TestKedgeTextsTakesOnlyAWholeAllocatable(t *testing.T) {
	const declarations = `type model_t; character(:), allocatable :: tags(:); end type
type(model_t) m
character(4), pointer :: view(:)
character(4), allocatable :: names(:)
call kedge_texts(k, 'a', %s)`
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	for _, argument := range []string{"m%tags(2:4)", "names(2:4)", "names(:)(2:3)", "view"} {
		out, err := compiler{"gfortran", testenv.Prefix(t), nil}.try(t, fmt.Sprintf(declarations, argument))
		require.Error(t, err, argument)
		require.Regexp(t, "ALLOCATABLE|deferred length", out, argument)
	}
}

func TestTheOldFortranCallsNameTheNewOnes(t *testing.T) {
	eachCompiler(t, func(t *testing.T, c compiler) {
		out, err := c.try(t, `type(kedge_info_t) from
real a(3)
call kedge_protect(k, 'from', from, ierr)
call kedge_protect_same(k, 'a', a, ierr)
call kedge_protect_block(k, 'a', a, [3], [0], ierr, halo=[0])
call kedge_protect_output(k, 'log', ierr)
call kedge_restore(k, from, ierr)
call kedge_checkpoint(k, 1, ierr, KEDGE_REQUIRED)
call kedge_before_write(k, ierr)
call kedge_unprotect(k, 'a', ierr)`)
		require.Error(t, err)
		require.Equal(t, 8, strings.Count(out, "_has_gone__use_kedge_"), out)
		require.Contains(t, out, "kedge_protect_has_gone__use_kedge_field")
	})
}

func TestFortranRefusesAnotherCompilersDescriptors(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	program := testenv.Compile(t, "mpicc", testdata("descriptor.c"), "-lkedge_fortran", "-lgfortran")
	out := testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 1, program))
	require.Regexp(t, `^0 \n(-1 .*"u" comes from another compiler.*\n){3}$`, out)
}

func TestFortranFollowsTheHeader(t *testing.T) {
	header, module := read(t, "client/c/kedge.h"), read(t, "client/fortran/kedge.F90")
	header, _, _ = strings.Cut(strings.ReplaceAll(header, "kedge_fields(", "kedge_field("), "/* For bindings")
	names := regexp.MustCompile(`KEDGE_\w+ = -?\d+|kedge_\w+\(`).FindAllString(header, -1)
	require.Greater(t, len(names), 30)
	for _, name := range names {
		if name != "kedge_protect_array(" && name != "KEDGE_DEFERRED = 1" { // these go with remembered addresses
			require.Regexp(t, `public ::.*\b`+strings.TrimSuffix(name, "(")+`\b`, module)
		}
	}
}
