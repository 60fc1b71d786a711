"""One exception for each result of kedge.h but KEDGE_OK."""

from typing import ClassVar


class Error(Exception):
    """The message names the cause and the next step."""

    code: ClassVar[int]


class NoCheckpointError(Error):
    """There is no checkpoint to wait for or to read."""

    code = 1


class SkippedError(Error):
    """A checkpoint that was required or waited for will not be saved."""

    code = 2


class UnrecordedWarning(Error, RuntimeWarning):
    """A pin was taken, but the store is away and has no word of it yet."""

    code = 3


class InvalidError(Error, ValueError):
    """An argument is wrong, or a call is out of order."""

    code = -1


class NoAgentError(Error, ConnectionError):
    """This node's agent does not answer."""

    code = -2


class MismatchError(Error):
    """The store, job, rank count or values differ from the saved ones."""

    code = -3


class ReplacedError(Error):
    """A newer run has taken over the job."""

    code = -4


class TimedOutError(Error, TimeoutError):
    """A wait ran out of time."""

    code = -5


class LostError(Error):
    """No copy of the chosen checkpoint verifies. Load again for an older one."""

    code = -6


class UnreachableError(Error):
    """No allowed checkpoint can be read now."""

    code = -7


class NoRoomError(Error):
    """An agent's cap can never hold the checkpoint."""

    code = -8


class DeniedError(Error, PermissionError):
    """The agent belongs to another user."""

    code = -9


class UnsafeError(Error):
    """The request would break one of Kedge's promises."""

    code = -10


class ResourceError(Error, OSError):
    """The operating system refused something."""

    code = -11


class UnfitError(Exception):
    """Says why a value cannot be saved or loaded, in words that follow its name. Programs get an InvalidError."""


BY_CODE = {kind.code: kind for kind in Error.__subclasses__()}
