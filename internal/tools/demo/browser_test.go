package demo

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/test/clients"
)

var screenshotPath = flag.String("screenshot", "", "write a PNG of the page during the lag to this absolute path")

const waitTimeout = 3 * time.Minute

// startDemo runs `ecstore demo` until the test ends, and returns the URL of its page.
func startDemo(t *testing.T) string {
	basePort, directory := testport.Reserve(t, devcluster.CountPorts(devcluster.DefaultConfig.NodeCount)), t.TempDir()
	command := exec.Command(devclustertest.BuildBinary(t), "demo", "--port", "0", "--base-port", strconv.Itoa(basePort))
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+directory), os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
		remaining, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, remaining)
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if rest, found := strings.CutPrefix(lines.Text(), "Open "); found {
			return strings.Fields(rest)[0]
		}
	}
	t.Fatal("ecstore demo exited before it printed its URL")
	return ""
}

// browserTab is a tab of headless Chromium. Its methods fail the test on any error.
type browserTab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, chromiumPath, url string) *browserTab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromiumPath), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(waitTimeout), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		// No name resolves, so the page has to work offline.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	response, err := chromedp.RunResponse(ctx, chromedp.EmulateViewport(1280, 760), chromedp.Navigate(url))
	require.NoError(t, err)
	require.EqualValues(t, http.StatusOK, response.Status)
	return &browserTab{t, ctx}
}

func evaluateScript[T any](tab *browserTab, expression string) T {
	result, err := chromedp.Run(tab.ctx, chromedp.Evaluate[T](expression))
	require.NoError(tab.t, err, expression)
	return result
}

func (b *browserTab) readText(selector string) string {
	return evaluateScript[string](b, fmt.Sprintf("document.querySelector(%q).innerText", selector))
}

func (b *browserTab) waitUntil(condition string) {
	for deadline := time.Now().Add(waitTimeout); !evaluateScript[bool](b, condition); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is false after %s; the panel shows:\n%s", condition, waitTimeout, b.readText("aside"))
		}
	}
}

func (b *browserTab) waitForCount(selector string, expectedCount int) {
	b.waitUntil(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, expectedCount))
}

func (b *browserTab) clickElement(selector string) {
	b.waitForCount(selector+":not([disabled])", 1)
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.Click(selector)))
}

// waitForFrames waits until every tile is frameCount frames past the newest one that is shown now.
func (b *browserTab) waitForFrames(frameCount int) {
	const frames = `...Array.from(document.querySelectorAll(".tile"), (tile) => Number(tile.dataset.frame ?? 0))`
	b.waitUntil(`document.querySelector(".tile") !== null`)
	newestFrame := evaluateScript[int](b, "Math.max("+frames+")")
	b.waitUntil(fmt.Sprintf("Math.min(%s) >= %d", frames, newestFrame+frameCount))
}

func (b *browserTab) requireHealthy() {
	b.waitForCount("button:enabled", 2)
	b.waitForCount("#servers .up", 14)
	b.waitForFrames(2)
	// The panel is redrawn on a timer, so it can be behind the tiles.
	b.waitUntil(`/^[\d.]+ \/ [\d.]+$/.test(document.querySelector("#latency").innerText)`)
	b.waitUntil(`document.querySelector("#tag-count").innerText !== "0"`)
	panel := b.readText("aside")
	require.Equal(b.t, "0", b.readText("#broken-count"), panel)
	require.Equal(b.t, "0", b.readText("#failure-count"), panel)
	require.Regexp(b.t, "^(Press a button|Every tile has 14 fragments)", b.readText("#status"))
}

func TestMapStaysCorrectDuringFaults(t *testing.T) {
	chromiumPath, err := exec.LookPath("chromium")
	clients.RequireInstalled(t, "chromium", err)
	url := startDemo(t)
	tab := openTab(t, chromiumPath, url)
	tab.requireHealthy()
	const readPixels = `Array.from(document.querySelectorAll(".tile canvas"), (canvas) => canvas.toDataURL().length).join()`
	firstPixels := evaluateScript[string](tab, readPixels)

	tab.clickElement("#kill")
	tab.waitForCount("#servers .down", faultServerCount)
	tab.requireHealthy()
	require.NotEqual(t, firstPixels, evaluateScript[string](tab, readPixels), "the clouds have not moved")

	tab.clickElement("#lag")
	tab.waitForCount("#servers .lagging", faultServerCount)
	requireConflict(t, url+"api/faults/kill")
	if *screenshotPath != "" {
		tab.waitForFrames(12)
		screenshot, err := chromedp.Run(tab.ctx, chromedp.CaptureScreenshot())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*screenshotPath, screenshot, 0o644))
	}
	tab.clickElement(".leaflet-control-zoom-out")
	tab.waitForCount(`.tile[data-key^="3/"]`, 0)
	tab.requireHealthy()
	t.Log(strings.Join(strings.Fields(tab.readText("section")), " "))

	// The page must count each kind of incorrect response, or its zero would prove nothing.
	for expectedError, replacement := range map[string]string{
		"HTTP status 503":     `new Response(body, {status: 503, headers})`,
		"does not match":      `new Response(body.slice(1), {headers})`,
		"is older than frame": `new Response(body, {headers: {...headers, "x-amz-meta-frame": "1"}})`,
	} {
		evaluateScript[bool](tab, `window.originalFetch ??= fetch; window.fetch = async (url, options) => {
			const response = await originalFetch(url, options);
			if (!url.endsWith(".jpg")) return response;
			const body = await response.arrayBuffer(), headers = Object.fromEntries(response.headers);
			return `+replacement+`;
		}; true`)
		tab.waitUntil(fmt.Sprintf(`document.querySelector("#tile-error").innerText.includes(%q)`, expectedError))
	}
	require.NotEqual(t, "0", tab.readText("#broken-count"))

	// The demo must also shut down cleanly while servers are down.
	tab.clickElement("#kill")
	tab.waitForCount("#servers .down", faultServerCount)
}

func requireConflict(t *testing.T, url string) {
	response, err := http.Post(url, "", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusConflict, response.StatusCode, string(message))
}
