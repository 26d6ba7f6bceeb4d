package feed

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"

	"ecstore/test/clients"
)

// startMC runs MinIO's client with the alias "store", and returns the path of its output.
func (h *harness) startMC(arguments ...string) (outputPath string) {
	version, err := exec.Command("mc", "--version").Output()
	if err == nil && !strings.Contains(string(version), "MinIO") {
		err = fmt.Errorf("mc is another program: %s", version)
	}
	clients.RequireInstalled(h.t, "MinIO's client mc", err)
	directory := h.t.TempDir()
	output, err := os.Create(filepath.Join(directory, "output"))
	require.NoError(h.t, err)
	defer output.Close()
	alias := fmt.Sprintf("MC_HOST_store=http://%s:%s@%s", h.AccessKey, h.SecretKey, strings.TrimPrefix(h.Endpoints[1], "http://"))
	h.startProcess(output, []string{alias, "HOME=" + directory, "PATH=" + os.Getenv("PATH")}, append([]string{"mc"}, arguments...)...)
	return output.Name()
}

func readText(path string) string {
	content, _ := os.ReadFile(path) // A missing file is an empty one.
	return string(content)
}

func testWatchWithMC(h *harness) {
	require.NoError(h.t, h.feed.Enable(h.t.Context(), 0))
	outputPath := h.startMC("watch", "--suffix", ".png", "store/"+h.bucket+"/a b/")
	// A stream begins at the present, and mc does not say when it has connected.
	h.WaitUntil("mc shows a new object", func() bool {
		for _, key := range []string{"other.png", "a b/c.json", "a b/c+d%2F.png"} {
			h.putObject(key, "tile")
		}
		return strings.Contains(readText(outputPath), "s3:ObjectCreated:Put")
	})
	h.deleteObject("a b/c+d%2F.png")
	h.WaitUntil("mc shows the deletion", func() bool { return strings.Contains(readText(outputPath), "s3:ObjectRemoved:Delete") })
	for line := range strings.Lines(readText(outputPath)) {
		require.Contains(h.t, line, "/"+h.bucket+"/a b/c+d%2F.png")
	}
}

func testMirrorWithMC(h *harness) {
	h.putObject("0/0.png", "render 1")
	require.NoError(h.t, h.feed.Enable(h.t.Context(), 0))
	directory := h.t.TempDir()
	h.startMC("mirror", "--watch", "--overwrite", "--remove", "store/"+h.bucket, directory)
	waitForFile := func(key, expected string) {
		h.WaitUntil(fmt.Sprintf("the copy of %q has %q", key, expected), func() bool { return readText(filepath.Join(directory, key)) == expected })
	}
	waitForFile("0/0.png", "render 1")
	// The initial listing has ended, so only an event can show this change. mc may not have connected for those yet.
	h.WaitUntil("mc has copied an overwrite", func() bool {
		h.putObject("0/0.png", "render 2")
		return readText(filepath.Join(directory, "0/0.png")) == "render 2"
	})
	h.putObject("1/a b+c.png", "render 3")
	waitForFile("1/a b+c.png", "render 3")
	h.deleteObject("1/a b+c.png")
	waitForFile("1/a b+c.png", "")
	// mc would decode this key to that of the first tile.
	h.putObject("0%2F0.png", "render 4")
	waitForFile("0%2F0.png", "render 4")
	h.deleteObject("0%2F0.png")
	waitForFile("0%2F0.png", "")
	waitForFile("0/0.png", "render 2")
}
