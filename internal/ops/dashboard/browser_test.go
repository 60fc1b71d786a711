package dashboard

import (
	"bufio"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

var screenshots = flag.String("screenshots", "", "keep pictures of the page in this directory")

// browser drives one tab of Chromium through the DevTools protocol, whose messages
// are JSON ended by a zero byte, on descriptors 3 and 4.
type browser struct {
	t       *testing.T
	to      *os.File
	from    *bufio.Reader
	session string
	calls   int
}

// reply has the fields of every result that the tests use.
type reply struct {
	TargetID, SessionID string
	Data                []byte
	Result              struct{ Value string }
	ExceptionDetails    any
}

func browse(t *testing.T, url string) *browser {
	testenv.Need(t, "chromium")
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + t.TempDir(), "--window-size=1400,1100", "--remote-debugging-pipe",
		"--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", // it can reach only the test's server
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	commands, to, err := os.Pipe()
	require.NoError(t, err)
	from, replies, err := os.Pipe()
	require.NoError(t, err)
	cmd := testenv.Command(t, "chromium", args...)
	// It exits in good order when its pipe closes, and has then stopped writing to its directory.
	cmd.ExtraFiles, cmd.Cancel, cmd.WaitDelay = []*os.File{commands, replies}, to.Close, time.Minute
	require.NoError(t, cmd.Start())
	commands.Close()
	replies.Close()
	t.Cleanup(func() {
		_ = cmd.Wait() // it reports the end of the test
		from.Close()
	})
	b := &browser{t: t, to: to, from: bufio.NewReader(from)}
	tab := b.call("Target.createTarget", map[string]any{"url": "about:blank"})
	b.session = b.call("Target.attachToTarget", map[string]any{"targetId": tab.TargetID, "flatten": true}).SessionID
	b.open(url)
	return b
}

func (b *browser) call(method string, params map[string]any) reply {
	b.t.Helper()
	b.calls++
	request := map[string]any{"id": b.calls, "method": method, "params": params}
	if b.session != "" {
		request["sessionId"] = b.session
	}
	text, err := json.Marshal(request)
	require.NoError(b.t, err)
	_, err = b.to.Write(append(text, 0))
	require.NoError(b.t, err)
	for {
		text, err := b.from.ReadBytes(0)
		require.NoError(b.t, err)
		var message struct {
			ID     int
			Result reply
			Error  any
		}
		require.NoError(b.t, json.Unmarshal(text[:len(text)-1], &message))
		if message.ID == b.calls {
			require.Nil(b.t, message.Error)
			return message.Result
		}
	}
}

func (b *browser) open(url string) { b.call("Page.navigate", map[string]any{"url": url}) }

// eval returns the value of a JavaScript expression, as text.
func (b *browser) eval(expression string) string {
	b.t.Helper()
	r := b.call("Runtime.evaluate", map[string]any{"expression": "String((" + expression + "))"})
	require.Nil(b.t, r.ExceptionDetails)
	return r.Result.Value
}

// await waits until the expression's value contains want.
func (b *browser) await(expression, want string) {
	b.t.Helper()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		got := b.eval(expression)
		if strings.Contains(got, want) {
			return
		}
		require.Less(b.t, time.Since(start), 2*time.Minute, "%q is not in %q", want, got)
	}
}

func (b *browser) screenshot(name string) {
	if *screenshots != "" {
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), b.call("Page.captureScreenshot", map[string]any{}).Data, 0o600))
	}
}
