package s3_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/catalogtest"
	"ecstore/internal/object/objecttest"
	"ecstore/internal/proxy/s3"
)

// serverVariable makes the test binary run the server of BenchmarkServer. Its value is the path
// of the CPU profile to write, or "-".
const serverVariable = "ECSTORE_S3_BENCHMARK_SERVER"

const tlsArgument = "tls"

func TestMain(m *testing.M) {
	if profilePath := os.Getenv(serverVariable); profilePath == "" {
		m.Run()
	} else if err := runBenchmarkServer(profilePath); err != nil {
		log.Fatal(err)
	}
}

// runBenchmarkServer prints its address, and then its CPU time and allocation count for each line
// of its standard input.
func runBenchmarkServer(profilePath string) error {
	if profilePath != "-" {
		profile, err := os.Create(profilePath)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	buckets := catalogtest.NewCatalog(adminKey)
	if err := buckets.CreateBucket(context.Background(), catalog.Bucket{Name: *bucket}); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	config := s3.Config{Store: objecttest.NewStore(), Catalog: buckets, Registerer: prometheus.NewRegistry()}
	if slices.Contains(os.Args, tlsArgument) {
		config.TLS, _ = getTLSConfigs()
	}
	go s3.NewServer(config).Serve(listener)
	fmt.Println(listener.Addr())
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			return err
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		fmt.Println(usage.Utime.Nano()+usage.Stime.Nano(), memory.Mallocs)
	}
	return nil
}

// serverProcess is a server in its own process, so that the clients' CPU time is not counted.
type serverProcess struct {
	address string
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config
	input     io.Writer
	output    io.Reader
}

func startServerProcess(b *testing.B, usesTLS bool) *serverProcess {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), "GOMAXPROCS=2", serverVariable+"="+cmp.Or(os.Getenv("SERVER_CPU_PROFILE"), "-"))
	command.Stderr = os.Stderr
	var tlsConfig *tls.Config
	if usesTLS {
		_, tlsConfig = getTLSConfigs()
		command.Args = append(command.Args, tlsArgument)
	}
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() {
		require.NoError(b, input.Close())
		require.NoError(b, command.Wait())
	})
	server := &serverProcess{tlsConfig: tlsConfig, input: input, output: bufio.NewReader(output)}
	_, err = fmt.Fscanln(server.output, &server.address)
	require.NoError(b, err)
	return server
}

func (s *serverProcess) getUsage(b *testing.B) (cpuNanoseconds, allocationCount float64) {
	_, err := fmt.Fprintln(s.input)
	require.NoError(b, err)
	_, err = fmt.Fscanln(s.output, &cpuNanoseconds, &allocationCount)
	require.NoError(b, err)
	return cpuNanoseconds, allocationCount
}

// encodeRequests returns signed requests for keyCount keys, as they go on the wire.
func (s *serverProcess) encodeRequests(b *testing.B, keyCount int, method, query string, body []byte) (requests [][]byte) {
	for index := range keyCount {
		request, err := http.NewRequest(method, fmt.Sprintf("http://%s/tiles/12/%d/1363.png%s", s.address, index, query), bytes.NewReader(body))
		require.NoError(b, err)
		if len(body) > 0 && query == "" {
			request.Header.Set("Content-Type", "image/png")
			request.Header.Set("x-amz-tagging", "render=1&style=satellite")
		}
		var encoded bytes.Buffer
		require.NoError(b, signRequest(b, request, time.Now()).Write(&encoded))
		requests = append(requests, encoded.Bytes())
	}
	return requests
}

// sendRequests sends requestCount requests in a closed loop, and checks each response.
func (s *serverProcess) sendRequests(b *testing.B, connectionCount, requestCount int, requests [][]byte, expectedBody []byte) {
	var sentCount atomic.Int64
	var group errgroup.Group
	for range connectionCount {
		group.Go(func() error {
			connection, err := net.Dial("tcp", s.address)
			if err != nil {
				return err
			}
			defer connection.Close()
			if s.tlsConfig != nil {
				connection = tls.Client(connection, s.tlsConfig)
			}
			reader := bufio.NewReaderSize(connection, 64<<10)
			var response fasthttp.Response
			for index := sentCount.Add(1); index <= int64(requestCount); index = sentCount.Add(1) {
				if _, err := connection.Write(requests[int(index)%len(requests)]); err != nil {
					return err
				}
				if err := response.Read(reader); err != nil {
					return err
				}
				if response.StatusCode() != http.StatusOK || !bytes.Equal(response.Body(), expectedBody) {
					return fmt.Errorf("unexpected response: %.1000s", response.String())
				}
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
}

// BenchmarkServer measures the CPU time of a saturated server per request, system calls and the
// in-memory store included. SERVER_CPU_PROFILE names a file for the server's profile.
func BenchmarkServer(b *testing.B) {
	tile, layer := generateBytes(1, 20<<10), generateBytes(2, 64<<20)
	tagging := []byte(`<Tagging xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><TagSet><Tag><Key>render</Key><Value>1234</Value></Tag>` +
		`<Tag><Key>style</Key><Value>satellite</Value></Tag></TagSet></Tagging>`)
	for _, workload := range []struct {
		name, method, query       string
		object, body              []byte
		keyCount, connectionCount int
	}{
		{"GetTile", "GET", "", tile, nil, 1000, 128},
		{"PutTile", "PUT", "", tile, tile, 1000, 128},
		{"PutTagging", "PUT", "?tagging", tile, tagging, 1000, 128},
		{"GetTileTLS", "GET", "", tile, nil, 1000, 128},
		{"GetLayerTLS", "GET", "", layer, nil, 1, 1},
		{"GetLayer", "GET", "", layer, nil, 1, 1},
		{"PutLayer", "PUT", "", layer, layer, 1, 1},
	} {
		b.Run(workload.name, func(b *testing.B) {
			server := startServerProcess(b, strings.HasSuffix(workload.name, "TLS"))
			server.sendRequests(b, 1, workload.keyCount, server.encodeRequests(b, workload.keyCount, "PUT", "", workload.object), nil)
			requests := server.encodeRequests(b, workload.keyCount, workload.method, workload.query, workload.body)
			var expectedBody []byte
			if workload.method == "GET" {
				expectedBody = workload.object
			}
			b.SetBytes(int64(len(workload.body) + len(expectedBody)))
			startCPU, startAllocations := server.getUsage(b)
			b.ResetTimer()
			server.sendRequests(b, workload.connectionCount, b.N, requests, expectedBody)
			b.StopTimer()
			endCPU, endAllocations := server.getUsage(b)
			b.ReportMetric((endCPU-startCPU)/1000/float64(b.N), "server-cpu-µs/op")
			b.ReportMetric((endAllocations-startAllocations)/float64(b.N), "server-allocs/op")
		})
	}
}
