// Package packaging_test installs Kedge outside the checkout, and uses it from there.
package packaging_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// shell runs a script in dir, as a user would type it. $P is the prefix.
func shell(t *testing.T, dir, prefix, script string) string {
	t.Helper()
	cmd := testenv.Command(t, "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir = dir
	cmd.Env = append(cmd.Env, "P="+prefix, "REPO="+testenv.Path(), "MAKEFLAGS=", "LD_LIBRARY_PATH=")
	return testenv.Output(t, cmd)
}

func TestFromTheArchive(t *testing.T) {
	dir := localtest.Dir(t)
	require.NoError(t, testenv.Make("archive", "DIST="+dir))
	prefix := filepath.Join(dir, "anywhere")
	shell(t, dir, prefix, `sha256sum -c *.sha256; mkdir "$P"; tar -xzf *.tar.gz -C "$P" --strip-components=1`)
	use(t, prefix)

	t.Run("exports only its API", func(t *testing.T) {
		header, err := os.ReadFile(filepath.Join(prefix, "include", "kedge.h"))
		require.NoError(t, err)
		// The SCR and VeloC libraries link these.
		private, err := os.ReadFile(testenv.Path("client", "c", "history.h"))
		require.NoError(t, err)
		header = append(header, private...)
		symbols := strings.Fields(shell(t, prefix, prefix, `
			{ nm -D --defined-only lib/libkedge.so; nm -g --defined-only lib/libkedge.a; } | awk 'NF == 3 {print $3}'`))
		require.Contains(t, symbols, "kedge_open")
		for _, symbol := range symbols {
			require.Contains(t, string(header), symbol+"(")
		}
		require.NotRegexp(t, "libmpi|libgfortran", shell(t, prefix, prefix, "readelf -d lib/libkedge.so"))
	})
	t.Run("pip", func(t *testing.T) {
		testenv.Need(t, "python3-pip", "python3-setuptools", "python3-wheel")
		out := shell(t, t.TempDir(), prefix, `
			/usr/bin/python3 -m pip install -q --no-index --no-build-isolation --no-cache-dir --target site "$P/share/kedge/python"
			test -f site/kedge/py.typed
			export PYTHONPATH=site LD_LIBRARY_PATH=$P/lib
			test "$(/usr/bin/python3 -c 'from importlib.metadata import version; print(version("kedge"))')" = \
				"$(sed -n 's/^Version: //p' "$P/lib/pkgconfig/kedge.pc")"
			! /usr/bin/python3 -c 'import kedge; kedge.Client(snapshot="sideways")'`)
		require.Contains(t, out, `InvalidError: KEDGE_SNAPSHOT is "sideways"`)
	})
	t.Run("completion", func(t *testing.T) {
		require.Contains(t, shell(t, prefix, prefix, ". share/bash-completion/completions/kedge; complete -p kedge"), "__start_kedge")
		shell(t, prefix, prefix, `
			bin/kedge completion bash | cmp - share/bash-completion/completions/kedge
			bin/kedge completion zsh | cmp - share/zsh/site-functions/_kedge
			bin/kedge completion fish | cmp - share/fish/vendor_completions.d/kedge.fish`)
	})
	t.Run("the sample config file", func(t *testing.T) {
		// Any command checks every key in the file.
		shell(t, prefix, prefix, "bin/kedge --config share/kedge/kedge.conf completion bash")
	})
}

func TestFromAGitURL(t *testing.T) {
	testenv.Need(t, "git")
	dir := localtest.Dir(t)
	prefix := filepath.Join(dir, "staged", "opt", "kedge")
	shell(t, dir, prefix, `
		git clone -q "file://$REPO" source
		make -j4 -C source install PREFIX=/opt/kedge DESTDIR="$PWD/staged"
		rm -rf source`)
	use(t, prefix)
}

// use runs the demo, and builds the installed examples both ways.
func use(t *testing.T, prefix string) {
	t.Run("demo", func(t *testing.T) {
		require.Contains(t, shell(t, localtest.Dir(t), prefix, `"$P/bin/kedge" demo`), "digest")
	})

	// An example that has started, found its libraries and heard from libkedge was built right.
	const start = `
		for program in heat drifters coupled; do
			! KEDGE_SNAPSHOT=sideways mpirun -n 2 ./$program 1 >log 2>&1
			grep -m1 'is "sideways"' log || { cat log; false; }
		done`
	t.Run("pkg-config", func(t *testing.T) {
		testenv.Need(t, "pkg-config", "libopenmpi-dev", "openmpi-bin", "gfortran")
		shell(t, t.TempDir(), prefix, `
			export PKG_CONFIG_PATH=$P/lib/pkgconfig E=$P/share/kedge/examples
			mpicc -o heat "$E/c/heat.c" $(pkg-config --cflags --libs kedge)
			mpicc -o drifters "$E/files/drifters.c" $(pkg-config --cflags --libs kedge)
			mpifort -o coupled "$E/fortran/coupled.f90" $(pkg-config --cflags --libs kedge-fortran)`+start)
	})
	t.Run("CMake", func(t *testing.T) {
		testenv.Need(t, "cmake", "libopenmpi-dev", "openmpi-bin", "gfortran")
		shell(t, t.TempDir(), prefix, `
			cmake -S "$P/share/kedge/examples" -B . -DCMAKE_PREFIX_PATH="$P"
			cmake --build . -j2`+start)
	})
}
