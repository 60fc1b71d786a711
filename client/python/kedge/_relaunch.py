"""Works out which names a new launch would give the arrays, for a program that swaps them back after its restore.

It runs the program's own assignments, from the restore to the loop, on stand-ins for the arrays. Nothing else
of the program runs, and a variable whose value cannot be worked out is forgotten.
"""

from __future__ import annotations

import ast
import contextlib
import copy
import linecache
import types
from collections.abc import Iterator, MutableMapping
from typing import Any

_LOOPS, _FUNCTIONS = (ast.For, ast.While), (ast.FunctionDef, ast.AsyncFunctionDef)
_RESTORED, _MOST_TURNS = "<restored>", 100
_Variables = MutableMapping[str, Any]


class Holder:
    """Stands in for an object or a container."""

    def __getitem__(self, key: Any) -> Any:
        return vars(self)[key]

    def __setitem__(self, key: Any, value: Any) -> None:
        vars(self)[key] = value

    def __delitem__(self, key: Any) -> None:
        del vars(self)[key]


class Relaunch:
    """The statements that follow the restore which a frame is calling, and its plain variables then."""

    def __init__(self, frame: types.FrameType, settings: dict[str, Any]) -> None:
        self._settings = settings
        self._statements: list[ast.stmt] = []
        source = "".join(linecache.getlines(frame.f_code.co_filename, frame.f_globals))
        with contextlib.suppress(SyntaxError, ValueError, RecursionError):
            self._statements = _from(ast.parse(source).body, frame.f_lineno)

    def run(self, variables: _Variables, restored: object, line: int) -> None:
        """Goes from a restore with this result to the loop that has this line."""
        variables.update({**self._settings, _RESTORED: restored})
        for statement in _until(self._statements, line):
            _run(_Restored().visit(copy.deepcopy(statement)), variables)

    def finish_step(self, variables: _Variables, line: int) -> None:
        """Goes from this line to the end of that loop's body."""
        loops = (node for top in self._statements for node in ast.walk(top) if isinstance(node, _LOOPS))
        if loop := next((loop for loop in loops if _has(loop, line)), None):
            for statement in _from(loop.body, line)[1:]:
                _run(statement, variables)


class _Restored(ast.NodeTransformer):
    def visit_Call(self, node: ast.Call) -> ast.AST:
        if isinstance(node.func, ast.Attribute) and node.func.attr == "restore":
            return ast.copy_location(ast.Name(_RESTORED, ast.Load()), node)
        return self.generic_visit(node)


def _has(statement: ast.stmt, line: int) -> bool:
    return statement.lineno <= line <= (statement.end_lineno or 0)


def _inner_block(statement: ast.stmt, line: int) -> list[ast.stmt]:
    blocks = (getattr(statement, field, []) for field in ("body", "orelse"))
    return next((block for block in blocks if any(_has(inner, line) for inner in block)), [])


def _from(block: list[ast.stmt], line: int) -> list[ast.stmt]:
    """The statement at a line, and those that follow it in its function."""
    following: list[ast.stmt] = []
    while found := [n for n, statement in enumerate(block) if _has(statement, line)]:
        statement, following = block[found[0]], block[found[0] + 1 :] + following
        if not (block := _inner_block(statement, line)):
            return [statement, *following]
        if isinstance(statement, _FUNCTIONS):
            following = []
    return []


def _until(block: list[ast.stmt], line: int) -> Iterator[ast.stmt]:
    for statement in block:
        if _has(statement, line):
            if not isinstance(statement, _LOOPS):
                yield from _until(_inner_block(statement, line), line)
            return
        yield statement


def _run(statement: ast.stmt, variables: _Variables) -> None:
    inner: list[ast.stmt] = []
    try:
        if isinstance(statement, ast.If):
            inner = statement.body if _evaluate(ast.Expression(statement.test), variables) else statement.orelse
        elif isinstance(statement, ast.For) and isinstance(statement.target, ast.Name):
            turns = _evaluate(ast.Expression(statement.iter), variables)
            if len(turns) > _MOST_TURNS:
                raise OverflowError
            variables.pop(statement.target.id, None)
            inner = statement.body * len(turns)
        elif isinstance(statement, (ast.Assign, ast.AnnAssign, ast.AugAssign)):
            _evaluate(ast.Module([statement], []), variables)
        else:
            _forget(statement, variables)
    except Exception:  # it needs something that has no stand-in
        _forget(statement, variables)
    for following in inner:
        _run(following, variables)


def _forget(statement: ast.stmt, variables: _Variables) -> None:
    updated = {id(node.target) for node in ast.walk(statement) if isinstance(node, ast.AugAssign)}
    for node in ast.walk(statement):
        if isinstance(node, (ast.Name, ast.Attribute, ast.Subscript)) and isinstance(node.ctx, ast.Store):
            target = copy.copy(node)
            with contextlib.suppress(Exception):  # it is not known anyway
                target.ctx = ast.Load()
                # An array is updated in place, and a number is not.
                if id(node) not in updated or type(_evaluate(ast.Expression(target), variables)) is not object:
                    target.ctx = ast.Del()
                    _evaluate(ast.Module([ast.copy_location(ast.Delete([target]), node)], []), variables)


def _evaluate(tree: ast.Expression | ast.Module, variables: _Variables) -> Any:
    code = compile(tree, "<kedge>", "eval" if isinstance(tree, ast.Expression) else "exec")
    return eval(code, {"__builtins__": {"int": int, "bool": bool, "range": range}}, variables)
