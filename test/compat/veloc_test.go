package compat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVeloC(t *testing.T) {
	t.Parallel()
	program := compile(t, "test/compat/testdata/veloc.c", "veloc-client")

	t.Run("nothing invalid or unrestarted replaces a checkpoint", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program)
		j.run("save_five_and_free")
		require.Contains(t, j.run("vote_against_six"), "version 6 of ocean is not valid")
		require.Contains(t, j.run("start_afresh_after_asking_for_four"), "kedge rollback")
		require.Contains(t, j.run("start_afresh_after_one_rank_has_no_room"), "protect at least as many")
		j.loseNode()
		j.run("expect_five")

		j.program = compile(t, "test/compat/testdata/scr.c", "scr")
		require.Contains(t, j.run("init_fails"), "not written through scr.h")
	})

	t.Run("every name keeps its version", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program)
		j.run("save_three_names")
		j.run("save_ice_alone")
		j.run("swap_and_overlap")
		j.loseNode()
		j.run("expect_three_names")
	})

	t.Run("lone processes", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program, "VELOC_MODE=sync")
		j.run("alone", "0")
		j.run("alone", "1")
		require.Contains(t, j.run("init_fails"), "with the id 101")
	})

	t.Run("config and misuse", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program, "VELOC_CHKSUM=true")
		j.write("typed", "\ufeff; notes\r\n[main]\r\n\r\n  Scratch = /tmp/my scratch  ; fast\r\npersistent: \"/lustre\"\r\nMODE\t=\tAsync # usual\r\nchksum=true")
		output := j.run("misuse", "typed")
		require.Equal(t, 1, strings.Count(output, "no effect"))
		require.Contains(t, output, "checkpoints: VELOC_SCRATCH VELOC_PERSISTENT VELOC_CHKSUM\n")

		j.write("mode", "mode = fast\n")
		j.write("line", "mode = sync\r\n\r\nscratch /tmp\r\n")
		j.write("wide", "\xff\xfem\x00o\x00")
		for config, cause := range map[string]string{"mode": "give sync or async", "line": "line, line 3", "wide": "UTF-16", "absent": "No such file"} {
			require.Equal(t, 1, strings.Count(j.run("init_fails", config), cause), config)
		}
	})
}
