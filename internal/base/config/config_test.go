package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

// run executes a command line of a small kedge, and returns the flags that ended up set.
func run(t *testing.T, line, env, file string) (string, error) {
	t.Setenv(fileVariable, "")
	for pair := range strings.FieldsSeq(env) {
		name, value, _ := strings.Cut(pair, "=")
		t.Setenv(name, value)
	}
	args := strings.Fields(line)
	if file != "" {
		path := filepath.Join(t.TempDir(), "kedge.conf")
		require.NoError(t, os.WriteFile(path, []byte(file), 0o600))
		args = append(args, "--config", path)
	}

	var set []string
	command := func(name string) *cobra.Command {
		return &cobra.Command{Use: name, Run: func(cmd *cobra.Command, _ []string) {
			cmd.Flags().Visit(func(flag *pflag.Flag) {
				if flag.Name != fileFlag {
					set = append(set, flag.Name+"="+flag.Value.String())
				}
			})
		}}
	}
	root := &cobra.Command{Use: "kedge", SilenceErrors: true, SilenceUsage: true}
	agent, reset, local, up := command("agent"), command("reset"), command("local"), command("up")
	agent.Flags().String("store", "", "")
	agent.Flags().String("dir", "", "")
	agent.Flags().Int("keep-durable", 2, "")
	agent.Flags().Bool("diskless", false, "")
	reset.Flags().String("store", "", "")
	require.NoError(t, reset.MarkFlagRequired("store"))
	reset.Flags().Bool("yes", false, "")
	local.PersistentFlags().String("dir", "", "")
	up.Flags().Bool("diskless", false, "")
	local.AddCommand(up)
	doctor := command("doctor")
	doctor.Flags().String("dir", "", "")
	doctor.Flags().Bool("diskless", false, "")
	root.AddCommand(agent, reset, local, doctor)
	Attach(root)
	root.SetArgs(args)
	err := root.Execute()
	return strings.Join(set, " "), err
}

func TestSettings(t *testing.T) {
	for _, c := range []struct{ name, line, env, file, want string }{
		{"file", "agent", "", "store = /s\nkeep-durable = 3", "keep-durable=3 store=/s"},
		{"environment over file", "agent", "KEDGE_KEEP_DURABLE=4", "[agent]\nkeep-durable = 3", "keep-durable=4"},
		{"flag over both", "agent --keep-durable 5", "KEDGE_KEEP_DURABLE=4", "keep-durable = 3", "keep-durable=5"},
		{"an empty variable is unset", "agent", "KEDGE_STORE=", "store = /s", "store=/s"},
		{"store is shared, and meets a requirement", "reset", "KEDGE_STORE=/s", "", "store=/s"},
		{"a generic variable changes no agent", "agent", "KEDGE_DIR=/opt/kedge", "", ""},
		{"unless it names the command", "agent", "KEDGE_AGENT_DIR=/d", "", "dir=/d"},
		{"the agent's settings change no other command", "local up", "KEDGE_DIR=/d KEDGE_DISKLESS=1", "dir = /d\ndiskless = 1", ""},
		{"but doctor checks them", "doctor", "KEDGE_DISKLESS=1", "[agent]\ndir = /d", "dir=/d diskless=true"},
		{"consent is never inherited", "reset --store /s", "KEDGE_YES=1 KEDGE_RESET_YES=1", "", "store=/s"},
		{"a section covers the commands under it", "local up", "", "[local]\ndir = /a\ndiskless = on", "dir=/a diskless=true"},
		{"the nearest section wins", "local up", "", "[local up]\ndir = /b\n[local]\ndir = /a", "dir=/b"},
		{"the nearest variable wins", "local up", "KEDGE_LOCAL_DIR=/a KEDGE_LOCAL_UP_DIR=/b", "", "dir=/b"},
		{"as typed on Windows", "agent", "", "\ufeff; site\r\n\r\n[ Agent ]\r\n\tKeep_Durable=3 # why\r\n--diskless = Yes\r\n", "diskless=true keep-durable=3"},
		{"UTF-16", "agent", "", "\xff\xfed\x00i\x00r\x00=\x00\xe9\x00", "dir=é"},
		{"quotes", "agent", "", "dir = \"/a # b\" # c\nstore = '$x=y'", "dir=/a # b store=$x=y"},
		{"variables", "agent", "HOME=/h JOB=7", "dir = /d/${JOB}#1\nstore = ~/s", "dir=/d/7#1 store=/h/s"},
	} {
		t.Run(c.name, func(t *testing.T) {
			got, err := run(t, c.line, c.env, c.file)
			require.NoError(t, err)
			require.Equal(t, c.want, got)
		})
	}
}

func TestErrorsNameTheirOrigin(t *testing.T) {
	for _, c := range []struct{ line, env, file, want string }{
		{"agent", "", "\n\nstor = /s", `kedge.conf:3: unknown key "stor"`},
		{"agent", "", "[local up]\nstore = /s", `kedge.conf:2: unknown key "store" in [local up]`},
		{"agent", "", "[locale]", `kedge.conf:1: there is no command "locale"`},
		{"agent", "", "dir: /d", `kedge.conf:1: cannot read "dir: /d"`},
		{"agent", "", "dir = /a\nDIR = /b", `kedge.conf:2: "dir" is also set at`},
		{"agent", "", "dir = # none", "kedge.conf:1: the value is missing"},
		{"agent", "", `dir = "/a`, "kedge.conf:1: the value is missing, or its quotes"},
		{"agent", "", "dir = “/a”", "kedge.conf:1: the value is missing, or its quotes"},
		{"agent", "NOWHERE=", "dir = $NOWHERE/kedge", "kedge.conf:1: $NOWHERE is not set"},
		{"agent", "", "# site\rdir = /d\r", "kedge.conf:1: the line holds a NUL or a lone carriage return"},
		{"agent", "", "dir = /caf\xe9", "kedge.conf:1: the line is not UTF-8"},
		{"agent", "", "keep-durable = two", `kedge.conf:1: invalid argument "two"`},
		{"agent", "KEDGE_KEEP_DURABLE=two", "", `KEDGE_KEEP_DURABLE: invalid argument "two"`},
		{"reset", "", "[reset]\nyes = true", `kedge.conf:2: "yes" cannot be set in a file`},
		{"agent", "KEDGE_CONFIG=/nonexistent/kedge.conf", "", "no such file or directory; correct --config or KEDGE_CONFIG"},
	} {
		t.Run(c.want, func(t *testing.T) {
			_, err := run(t, c.line, c.env, c.file)
			require.ErrorContains(t, err, c.want)
		})
	}
}

func TestChildrenInheritTheFile(t *testing.T) {
	_, err := run(t, "local up", "", "diskless = true")
	require.NoError(t, err)
	require.FileExists(t, os.Getenv(fileVariable))
}

func TestACommandThatOnlyPassesOnItsWordsReadsNoFile(t *testing.T) {
	t.Setenv(fileVariable, "missing.conf")
	root := &cobra.Command{Use: "kedge"}
	root.AddCommand(&cobra.Command{Use: "submit", DisableFlagParsing: true, Run: func(*cobra.Command, []string) {}})
	Attach(root)
	root.SetArgs([]string{"submit", "job.sh"})
	require.NoError(t, root.Execute())
	require.Equal(t, "missing.conf", os.Getenv(fileVariable))
}
