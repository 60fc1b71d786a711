package compat_test

import (
	"encoding/binary"
	"fmt"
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
		require.Contains(t, j.run("start_afresh_unasked"), "has not restarted from ocean")
		require.Contains(t, j.run("start_afresh_after_asking_for_ice"), "has not restarted from ocean")
		require.Contains(t, j.run("go_back_in_versions"), "gone back from version 5 of ocean to 1")
		j.loseNode()
		j.run("expect_five")

		j.program = compile(t, "test/compat/testdata/scr.c", "scr")
		require.Contains(t, j.run("init_fails"), "not written through scr.h")
	})

	for _, kind := range []string{"regions", "file"} {
		// The short history gives up most of its versions, as a state would that the run has forgotten to read.
		for scenario, pins := range map[string][]int64{"save_history_ahead": {5}, "save_long_history_ahead": nil} {
			t.Run("a name that is only written may repeat what came after the restart/"+kind+"/"+scenario, func(t *testing.T) {
				t.Parallel()
				j := newJob(t, program)
				j.write(kind, "")
				j.run(scenario, kind)
				require.Contains(t, j.run("redo_history", kind), "has not restarted from history")
				j.drain()
				require.ElementsMatch(t, pins, j.pinnedSteps())
			})
		}
	}

	t.Run("every name keeps its version", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program)
		j.run("save_three_names")
		j.run("save_ice_alone")
		j.run("swap_and_overlap")
		j.loseNode()
		j.run("expect_three_names")
	})

	t.Run("routed files reach their paths, and older versions are kept", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program)
		j.write("config", "persistent = kept\n")
		j.run("leave_files")
		j.write("latest.0", "99")
		require.Contains(t, j.run("take_one_more_file", "4"), "latest.0 has changed")
		j.drain()
		require.Contains(t, j.run("reject_five"), "KEDGE_PAST_DURABLE=1")
		require.Contains(t, j.with("KEDGE_PAST_DURABLE=1").run("reject_five"), "went back")
		require.Equal(t, []int64{5}, j.pinnedSteps())
		j.run("name_five")

		moved := newJob(t, program)
		moved.dir = j.dir
		require.Contains(t, moved.run("take_one_more_file", "5"), "from the `persistent` directory")
	})

	t.Run("a campaign of the real library goes on", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program)
		j.write("config", "persistent = .\n")
		for rank := range ranks {
			for _, version := range []int{500, 600} {
				file, err := binary.Append(nil, binary.NativeEndian, struct {
					Regions uint64
					ID      int32
					Bytes   uint64
					Value   int32
				}{1, 3, 4, int32(version + rank)})
				require.NoError(t, err)
				if rank == 1 && version == 600 {
					file = file[:len(file)-1]
				}
				j.write(fmt.Sprintf("ocean-%d-%d.dat", rank, version), string(file))
			}
		}
		require.Contains(t, j.run("take_over_regions"), "version 600 of ocean in")
		require.EqualValues(t, 501, j.newestStep())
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
		require.Contains(t, output, "checkpoints: VELOC_SCRATCH VELOC_CHKSUM\n")

		j.write("mode", "mode = fast\n")
		j.write("line", "mode = sync\r\n\r\nscratch /tmp\r\n")
		j.write("wide", "\xff\xfem\x00o\x00")
		for config, cause := range map[string]string{"mode": "give sync or async", "line": "line, line 3", "wide": "UTF-16", "absent": "No such file"} {
			require.Equal(t, 1, strings.Count(j.run("init_fails", config), cause), config)
		}
	})
}
