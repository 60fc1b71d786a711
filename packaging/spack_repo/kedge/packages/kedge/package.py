"""For Spack 1.0 or later. `make dist` fills this in, and puts it beside the source archive."""

from pathlib import Path

from spack.package import EnvironmentModifications, Prefix, Spec, depends_on, license, variant, version, which
from spack_repo.builtin.build_systems.generic import Package


class Kedge(Package):
    """Kedge checkpoints large simulations, and resumes them when nodes fail."""

    url = (Path(__file__).resolve().parents[4] / "kedge-@VERSION@.tar.gz").as_uri()

    license("Apache-2.0")

    version("@VERSION@", sha256="@SHA256@")

    variant("mpi", default=True, description="Build the VeloC and SCR libraries")
    variant("fortran", default=True, when="+mpi", description="Build the Fortran module")

    depends_on("c", type="build")
    depends_on("fortran", type="build", when="+fortran")
    depends_on("gmake", type="build")
    depends_on("go@1.26:", type="build")
    depends_on("mpi", when="+mpi")

    def setup_build_environment(self, env: EnvironmentModifications) -> None:
        env.set("GOCACHE", f"{self.stage.path}/go-cache")
        env.set("GOTOOLCHAIN", "local")

    def setup_run_environment(self, env: EnvironmentModifications) -> None:
        env.prepend_path("PYTHONPATH", self.prefix.share.kedge.python)

    def install(self, spec: Spec, prefix: Prefix) -> None:
        mpicc = spec["mpi"].mpicc if spec.satisfies("+mpi") else "false"
        # Given FC, make fails if it cannot build the module.
        fortran = f"FC={spec['mpi'].mpifc}" if spec.satisfies("+fortran") else "FC="
        which("make", required=True)("install", f"PREFIX={prefix}", f"MPICC={mpicc}", fortran)
