#!/bin/sh
# Writes the Go side of client/c/protocol.h to the file that the argument names.
set -e
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
go tool cgo -godefs -objdir "$work" -- -funsigned-char -I../../../client/c protocol_defs.go >"$work/go"
grep -v '^// cgo -godefs\|^//go:build' "$work/go" | gofmt >"$1"
