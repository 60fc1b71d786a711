#!/bin/bash
# A Go model's set-up panics on a passing fault, after it has named its first result. The model recovers, and tries the set-up again.
# Wrong: the second SetUp returns nil and never calls its body, so the model goes on with no weights and ends with 0 and a wrong result.
# set-up.md says to call kedge_cancel after an exception, but Go has no such call.
# Right (set-up.md, "The body runs once"): the second try runs the body, or fails. With CONTROL=1 the body returns the fault as an error.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir "$T/source"
cat >"$T/source/main.go" <<'GO'
package main

import (
	"errors"
	"fmt"
	"log"
	"os"

	"halyard.example/kedge/client"
)

var cells, weight, tries int64

func setUp(k *client.Client) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("set-up: %v", p)
		}
	}()
	return k.SetUp("weights", 0, func(r client.Results) error {
		cells = 7
		r.Field("cells", &cells)
		if tries++; tries == 1 && os.Getenv("CONTROL") != "" {
			return errors.New("the mesh cannot be read")
		} else if tries == 1 {
			panic("the mesh cannot be read")
		}
		weight = 2 * cells
		r.Field("weight", &weight)
		return nil
	})
}

func must(err error) {
	if err != nil && !errors.Is(err, client.ErrNone) {
		log.Fatal("refused: ", err)
	}
}

func main() {
	k, err := client.Open(client.Options{})
	must(err)
	if setUp(k) != nil {
		must(setUp(k))
	}
	must(k.Protect("weight", &weight))
	_, err = k.Restore()
	must(err)
	must(k.Checkpoint(1, client.Required))
	fmt.Println("weight", weight)
	must(k.Close())
}
GO
module=$(dirname "$(realpath "$ROOT/go.mod")")
printf 'module model\ngo 1.26.0\nrequire halyard.example/kedge v0.0.0\nreplace halyard.example/kedge => %s\n' "$module" >"$T/source/go.mod"
cp "$module/go.sum" "$T/source"
(cd "$T/source" && PATH=$PATH:/usr/local/go/bin GOFLAGS=-mod=mod GOPROXY=off go build -o "$T/model") || no_setup "cannot build"
run --ranks 1 --no-retry 1 -- "$T/model" >log 2>&1; status=$?
cat log
! grep -q 'refused: ' log || right "$(grep 'refused: ' log)"
grep -q '^weight 14' log || wrong "the status is $status, the set-up gave no error, and the model has $(grep ^weight log)"
right "the second try ran its body"
