package clients

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
)

// StartVarnish runs deploy/varnish/cdn.vcl for bucket in front of two addresses on 127.0.0.1, with the parameters that docs/user/cdn.md gives.
// It returns the URL and the working directory of Varnish. The test must be in a package directly below test/.
func StartVarnish(t testing.TB, bucket, firstAddress, secondAddress string) (endpoint, directory string) {
	_, err := exec.LookPath("varnishd")
	RequireInstalled(t, "varnishd", err)
	configuration, err := os.ReadFile("../../deploy/varnish/cdn.vcl")
	require.NoError(t, err)
	guide, err := os.ReadFile("../../docs/user/cdn.md")
	require.NoError(t, err)
	quotePort := func(address string) string { return `"` + strings.TrimPrefix(address, "127.0.0.1:") + `"` }
	directory = t.TempDir()
	path, address := filepath.Join(directory, "cdn.vcl"), fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1))
	replacer := strings.NewReplacer(`"9000"`, quotePort(firstAddress), `"9001"`, quotePort(secondAddress), "(tiles)", bucket)
	require.NoError(t, os.WriteFile(path, []byte(replacer.Replace(string(configuration))), 0o600))

	command := exec.Command("varnishd", "-j", "none", "-F", "-n", directory, "-f", path, "-a", address, "-T", "none",
		"-s", "malloc,16m", "-p", "thread_pool_min=10", "-p", "vsl_space=1m", "-p", "cli_timeout=300")
	command.Args = append(command.Args, strings.Fields(strings.Join(regexp.MustCompile(` -p \w+=\w+`).FindAllString(string(guide), -1), ""))...)
	command.Env, command.Stderr = []string{"PATH=" + os.Getenv("PATH")}, t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
	})
	require.Eventually(t, func() bool {
		response, err := http.Post("http://"+address, "", nil)
		return err == nil && response.Body.Close() == nil
	}, 3*time.Minute, 50*time.Millisecond, "Varnish answers")
	return "http://" + address, directory
}
