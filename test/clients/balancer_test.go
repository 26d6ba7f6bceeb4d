package clients

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

var testsBalancer = flag.Bool("balancer", false, "run TestPacketBalancer, which needs root and -exec 'unshare --net'")

const (
	// The test has proxyHost for both the proxies and the clients. The balancer has a network namespace of its own.
	proxyHost       = "192.0.2.1"
	balancerHost    = "192.0.2.2"
	balancerAddress = balancerHost + ":9000"
)

// balancedProxies serve HTTPS behind the balancer. proxy-0 serves HTTP on loopback.
var balancedProxies = []string{"proxy-1", "proxy-2", "proxy-3"}

type balancedCluster struct {
	*testCluster
	t       *testing.T
	logPath string
	// enterNamespace is the prefix of a command that runs on the balancer's machine.
	enterNamespace string
}

func runShell(t *testing.T, script string) {
	t.Helper()
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s: %s", script, output)
}

func startProgram(t *testing.T, output io.Writer, argv ...string) (pid int) {
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Stdout, command.Stderr = output, output
	require.NoError(t, command.Start())
	t.Cleanup(func() { command.Wait() })
	return command.Process.Pid
}

func startBalancedCluster(t *testing.T) *balancedCluster {
	interfaces, err := net.Interfaces()
	require.NoError(t, err)
	for _, networkInterface := range interfaces {
		require.Zero(t, networkInterface.Flags&net.FlagUp, "interface %s is up; run the test with -exec 'unshare --net'", networkInterface.Name)
	}
	holder := exec.CommandContext(t.Context(), "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	require.NoError(t, holder.Start())
	t.Cleanup(func() { holder.Wait() })
	enterNamespace := fmt.Sprintf("nsenter --net --target %d", holder.Process.Pid)
	runShell(t, fmt.Sprintf(`ip link set lo up
		ip link add name near type veth peer name far netns %d
		ip address add %s/24 dev near
		ip link set near up
		%s sh -ec 'ip address add %s/24 dev far; ip link set far up'`, holder.Process.Pid, proxyHost, enterNamespace, balancerHost))

	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--proxies", "4", "--partitions", "8"}})
	c := &balancedCluster{testCluster: &testCluster{Cluster: cluster, roots: x509.NewCertPool()}, t: t, logPath: filepath.Join(t.TempDir(), "log"), enterNamespace: enterNamespace}
	keyFile := c.writeCertificate(t)
	c.Kill(balancedProxies...)
	argv := append(strings.Fields(enterNamespace), "../../deploy/nftables/ecstore-balancer", balancerAddress)
	for _, name := range balancedProxies {
		proxy, adminAddress := c.GetProcess(name), strings.Replace(c.GetAdminAddress(name), "127.0.0.1", proxyHost, 1)
		proxy.Address = strings.Replace(proxy.Address, "127.0.0.1", proxyHost, 1)
		c.SetFlag(name, "--fault-file", "")
		c.SetFlag(name, "--listen", proxy.Address)
		c.SetFlag(name, "--admin-address", adminAddress)
		proxy.Argv = append(proxy.Argv, "--domain", domain, "--tls-certificate", c.certificateFile, "--tls-key", keyFile)
		argv = append(argv, proxy.Address+strings.TrimPrefix(adminAddress, proxyHost))
	}
	c.Restart(balancedProxies...)
	log, err := os.Create(c.logPath)
	require.NoError(t, err)
	defer log.Close()
	startProgram(t, log, argv...)
	c.waitForTargets(balancedProxies...)
	c.startTunnel(t, balancerAddress)
	return c
}

// waitForTargets returns once the balancer forwards new connections to exactly the named proxies.
func (c *balancedCluster) waitForTargets(names ...string) {
	c.WaitUntil(fmt.Sprint("the balancer forwards to ", names), func() bool {
		content, err := os.ReadFile(c.logPath)
		require.NoError(c.t, err)
		lines := strings.Split(strings.TrimSpace(string(content)), "\n")
		lastLine, isExpected := lines[len(lines)-1], true
		require.True(c.t, lastLine == "" || strings.HasPrefix(lastLine, "forwarding"), "%s", content)
		for _, name := range names {
			isExpected = isExpected && strings.Contains(lastLine, c.GetProcess(name).Address+":")
		}
		return isExpected && strings.Count(lastLine, proxyHost) == len(names)
	})
}

// connect returns a TLS connection that has had one response.
func (c *balancedCluster) connect(address string) *tls.Conn {
	connection, err := tls.Dial("tcp", address, &tls.Config{RootCAs: c.roots, ServerName: domain})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	c.requireResponse(connection)
	return connection
}

func (c *balancedCluster) requireResponse(connection net.Conn) {
	_, err := io.WriteString(connection, "HEAD / HTTP/1.1\r\nHost: "+domain+"\r\n\r\n")
	require.NoError(c.t, err)
	_, err = http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: http.MethodHead})
	require.NoError(c.t, err)
}

// startRelay is a load balancer that ends TCP. It passes on every close that it sees.
func (c *balancedCluster) startRelay() (address string) {
	listener, err := net.Listen("tcp", proxyHost+":0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			if upstream, err := net.Dial("tcp", c.GetProcess(balancedProxies[0]).Address); err == nil {
				context.AfterFunc(c.t.Context(), func() { connection.Close(); upstream.Close() })
				go relayStream(upstream, connection)
				go relayStream(connection, upstream)
			}
		}
	}()
	return listener.Addr().String()
}

// countUndonePuts sends DELETEs to paused proxies through address, and closes their connections during an outage that loses each FIN.
// It then writes the keys again, lets the proxies run, and counts the keys that they delete.
func (c *balancedCluster) countUndonePuts(bucket, address string, keyCount int) (undoneCount int) {
	ctx, client := c.t.Context(), c.NewS3Client(0)
	putKeys := func() {
		for index := range keyCount {
			_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: aws.String(fmt.Sprint(index))})
			require.NoError(c.t, err)
		}
	}
	_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket})
	require.NoError(c.t, err)
	putKeys()
	var connections []*tls.Conn
	for range keyCount {
		connections = append(connections, c.connect(address))
	}
	finishedCount := c.countDeletes()
	c.SendSignal(syscall.SIGSTOP, balancedProxies...)
	host, port, _ := net.SplitHostPort(address)
	runShell(c.t, fmt.Sprintf("nft 'table ip outage { chain output { type filter hook output priority 0; ip daddr %s tcp dport %s tcp flags & (fin | rst) != 0 drop; }; }'", host, port))
	presigner := s3.NewPresignClient(c.NewS3Client(0, func(options *s3.Options) { options.BaseEndpoint = aws.String("https://" + domain) }))
	for index, connection := range connections {
		request, err := presigner.PresignDeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: aws.String(fmt.Sprint(index))})
		require.NoError(c.t, err)
		_, err = fmt.Fprintf(connection, "DELETE %s HTTP/1.1\r\nHost: %s\r\n\r\n", strings.TrimPrefix(request.URL, "https://"+domain), domain)
		require.NoError(c.t, err)
		// The close of the TLS connection would send an alert first, which is no FIN.
		require.NoError(c.t, connection.NetConn().Close())
	}
	putKeys()
	c.SendSignal(syscall.SIGCONT, balancedProxies...)
	c.WaitUntil("the proxies have finished the DELETEs", func() bool { return c.countDeletes() == finishedCount+keyCount })
	runShell(c.t, "nft delete table ip outage")
	listing, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &bucket})
	require.NoError(c.t, err)
	return keyCount - len(listing.Contents)
}

// countDeletes returns the number of DeleteObject requests that the balanced proxies have finished since their start.
func (c *balancedCluster) countDeletes() (total int) {
	client := http.Client{Timeout: time.Minute}
	for _, name := range balancedProxies {
		response, err := client.Get("http://" + c.GetAdminAddress(name) + "/metrics")
		require.NoError(c.t, err)
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			var count int
			fmt.Sscanf(lines.Text(), `ecstore_s3_request_duration_seconds_count{operation="DeleteObject"} %d`, &count)
			total += count
		}
		require.NoError(c.t, response.Body.Close())
	}
	return total
}

func TestPacketBalancer(t *testing.T) {
	if !*testsBalancer {
		t.Skip("needs -balancer")
	}
	c := startBalancedCluster(t)
	const keyCount = 9
	require.Zero(t, c.countUndonePuts("balanced", balancerAddress, keyCount))
	require.Positive(t, c.countUndonePuts("relayed", c.startRelay(), keyCount), "the same faults must undo PUTs behind a balancer that ends TCP")

	// The connections of the two remaining proxies outlast each change of the rules.
	c.waitForTargets(balancedProxies...)
	c.Kill(balancedProxies[0])
	c.waitForTargets(balancedProxies[1:]...)
	connections := []net.Conn{c.connect(balancerAddress), c.connect(balancerAddress), c.connect(balancerAddress)}
	for name, run := range map[string]scenario{"aws": testAWSTransfer, "boto3": testBoto3, "rclone": testRcloneTransfer} {
		t.Run(name, func(t *testing.T) {
			run(t, newSession(t, c.testCluster, transport{endpoint: "https://" + domain, isVirtualHosted: true}))
		})
		for _, connection := range connections {
			c.requireResponse(connection)
		}
	}
	c.Restart(balancedProxies[0])
	c.waitForTargets(balancedProxies...)
	for _, connection := range connections {
		c.requireResponse(connection)
	}

	// A reload of Debian's nftables.service begins with this command.
	runShell(t, c.enterNamespace+" nft flush ruleset")
	c.WaitUntil("the balancer has installed its rules again", func() bool {
		connection, err := net.Dial("tcp", balancerAddress)
		return err == nil && connection.Close() == nil
	})
	c.connect(balancerAddress)
}
