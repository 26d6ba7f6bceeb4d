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
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fsutil"
	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/test/clients"
)

var screenshotDirectory = flag.String("screenshots", "", "write PNGs of the page to this absolute directory")

const waitTimeout = 3 * time.Minute

// demoProcess is a running `ecstore demo`.
type demoProcess struct {
	url string
	// temporaryDirectory contains the directory of the cluster.
	temporaryDirectory string
	// stop sends SIGINT, and requires a clean exit. The end of the test calls it too.
	stop func()
}

// startDemo serves the page on port, and the cluster on the following ones.
func startDemo(t *testing.T, port int) *demoProcess {
	directory := t.TempDir()
	command := exec.Command(devclustertest.BuildBinary(t), "demo", "--port", strconv.Itoa(port), "--base-port", strconv.Itoa(port+1))
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+directory), os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stop := sync.OnceFunc(func() {
		assert.NoError(t, command.Process.Signal(os.Interrupt))
		assert.NoError(t, command.Wait())
		remaining, err := os.ReadDir(directory)
		assert.NoError(t, err)
		assert.Empty(t, remaining)
	})
	t.Cleanup(stop)
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if rest, found := strings.CutPrefix(lines.Text(), "Open "); found {
			return &demoProcess{strings.Fields(rest)[0], directory, stop}
		}
	}
	t.Fatal("ecstore demo exited before it printed its URL")
	return nil
}

// killServer kills a storage server without the page.
func (d *demoProcess) killServer(t *testing.T) {
	directories, err := filepath.Glob(filepath.Join(d.temporaryDirectory, "*", "storage-0"))
	require.NoError(t, err)
	require.Len(t, directories, 1)
	pid := fsutil.FindLockHolder(directories[0])
	require.Positive(t, pid)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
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
	require.Empty(b.t, b.readText("#request-error"))
	b.waitUntil(`/^(Press a button|Every tile has 14 fragments)/.test(document.querySelector("#status").innerText)`)
	b.waitForCount("#disconnected[hidden]", 1)
}

func (b *browserTab) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		screenshot, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), screenshot, 0o644))
	}
}

func (b *browserTab) requireInViewport(selectors ...string) {
	for _, selector := range selectors {
		require.True(b.t, evaluateScript[bool](b, fmt.Sprintf(`{
			const box = document.querySelector(%q).getBoundingClientRect();
			box.width > 0 && box.height > 0 && box.left >= 0 && box.top >= 0 && box.right <= innerWidth && box.bottom <= innerHeight;
		}`, selector)), "%s is outside the viewport", selector)
	}
}

// requireUsableLayout uses counters as long as those of an hour's run.
func (b *browserTab) requireUsableLayout(width, height int64) {
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(width, height)))
	b.waitUntil(fmt.Sprint("innerWidth === ", width))
	b.requireInViewport("#map", "#lag", "#kill", "#status", "#broken-count")
	b.saveScreenshot(fmt.Sprintf("%dx%d", width, height))
	require.Empty(b.t, evaluateScript[[]string](b, `{
		const counters = [...document.querySelectorAll("dd")], texts = counters.map((counter) => counter.textContent);
		counters.forEach((counter) => counter.textContent = "1,234,567");
		const boxes = [...document.querySelectorAll("dd, dt")].map((element) => {
			const range = document.createRange();
			range.selectNodeContents(element);
			return Object.assign(range.getBoundingClientRect(), {name: element.id || element.textContent});
		});
		counters.forEach((counter, index) => counter.textContent = texts[index]);
		boxes.filter((a) => a.right > innerWidth || boxes.some((b) => a.top === b.top && a.left < b.left && b.left - a.right < 8)).map((box) => box.name);
	}`), "counters run together at %d px", width)
}

func TestMapStaysCorrectDuringFaults(t *testing.T) {
	chromiumPath, err := exec.LookPath("chromium")
	clients.RequireInstalled(t, "chromium", err)
	port := testport.Reserve(t, 1+devcluster.CountPorts(devcluster.DefaultConfig.NodeCount))
	demo := startDemo(t, port)
	tab := openTab(t, chromiumPath, demo.url)
	tab.requireHealthy()
	const readPixels = `Array.from(document.querySelectorAll(".tile canvas"), (canvas) => canvas.toDataURL().length).join()`
	firstPixels := evaluateScript[string](tab, readPixels)

	evaluateScript[bool](tab, `document.querySelector("#kill").click(); document.querySelector("#kill").click(); true`)
	tab.waitForCount("#servers .down", faultServerCount)
	tab.requireHealthy()
	require.NotEqual(t, firstPixels, evaluateScript[string](tab, readPixels), "the clouds have not moved")

	tab.clickElement("#lag")
	tab.waitForCount("#servers .lagging", faultServerCount)
	requireConflict(t, demo.url+"api/faults/kill")
	if *screenshotDirectory != "" {
		tab.waitForFrames(12)
	}
	tab.saveScreenshot("lag")
	tab.clickElement(".leaflet-control-zoom-out")
	tab.waitForCount(`.tile[data-key^="3/"]`, 0)
	tab.requireHealthy()
	t.Log(strings.Join(strings.Fields(tab.readText("section")), " "))

	tab.requireUsableLayout(667, 375)
	tab.requireUsableLayout(390, 664)
	tab.requireUsableLayout(320, 568)

	demo.killServer(t)
	tab.waitForCount("#servers .down", 1)
	require.Contains(t, tab.readText("#status"), "At most 13 of each tile's 14 fragments")
	tab.waitForCount("button:enabled", 0)
	requireConflict(t, demo.url+"api/faults/kill")

	demo.stop()
	tab.waitForCount("#servers .unknown", 14)
	tab.requireInViewport("#disconnected")
	tab.waitForCount(".tile.broken, #tile-error:not(:empty)", 0)
	tab.saveScreenshot("disconnected")
	demo = startDemo(t, port)
	// A script fails while the page reloads.
	require.Eventually(t, func() bool {
		isConnected, err := chromedp.Run(tab.ctx, chromedp.Evaluate[bool](`document.querySelectorAll("#servers .up").length === 14`))
		return err == nil && isConnected
	}, waitTimeout, 100*time.Millisecond)
	tab.requireHealthy()

	// An interruption of the same run needs no reload.
	evaluateScript[bool](tab, `window.originalFetch = fetch; window.fetch = () => Promise.reject(new TypeError()); true`)
	tab.waitForCount("#servers .unknown, button:disabled", 16)
	evaluateScript[bool](tab, `window.fetch = originalFetch; true`)
	tab.requireHealthy()

	// The page must count each kind of incorrect response, or its zero would prove nothing.
	for expectedError, replacement := range map[string]string{
		"HTTP status 503":     `new Response(body, {status: 503, headers})`,
		"does not match":      `new Response(body.slice(1), {headers})`,
		"is older than frame": `new Response(body, {headers: {...headers, "x-amz-meta-frame": "1"}})`,
	} {
		evaluateScript[bool](tab, `window.fetch = async (url, options) => {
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
	demo.stop()
}

func requireConflict(t *testing.T, url string) {
	response, err := http.Post(url, "", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusConflict, response.StatusCode, string(message))
}
