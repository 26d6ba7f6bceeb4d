// Command benchmark measures the CPU cost and latency of package rpc, with
// separate client and server processes on loopback.
//
//	go run ./internal/rpc/benchmark -rate 1300000
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/security"
)

// workload is the configuration that every child process receives.
type workload struct {
	ClientCount    int
	ServerCount    int
	NodesPerServer int
	Rate           float64
	WriteFraction  float64
	UsesReplyBatch bool
	BulkSize       int
	Concurrency    int
	UsesTLS        bool
	Duration       time.Duration
	StartTime      time.Time
	SecretPath     string
	Addresses      []string
	Index          int
}

// report is one child's measurement between StartTime and StartTime plus Duration.
type report struct {
	CPUTime      time.Duration
	ReplyCount   int64
	FailureCount int64
	ReadLatency  *hdrhistogram.Snapshot
}

func main() {
	var w workload
	flag.IntVar(&w.ClientCount, "clients", 2, "number of client processes")
	flag.IntVar(&w.ServerCount, "servers", 14, "number of server processes")
	flag.IntVar(&w.NodesPerServer, "nodes-per-server", 1, "RPC servers in each server process")
	flag.Float64Var(&w.Rate, "rate", 1300000, "request/reply pairs per second, over all clients")
	flag.Float64Var(&w.WriteFraction, "writes", 0.3, "fraction of operations whose replies follow a simulated group commit")
	flag.BoolVar(&w.UsesReplyBatch, "reply-batch", true, "send the replies of a group commit through a ReplyBatch")
	flag.IntVar(&w.Concurrency, "concurrency", 0, "if positive, run this many closed loops per client instead of -rate")
	flag.IntVar(&w.BulkSize, "bulk-size", 0, "if positive, use the bulk lane with payloads of this size")
	flag.BoolVar(&w.UsesTLS, "tls", false, "use TLS")
	flag.DurationVar(&w.Duration, "duration", 3*time.Second, "measurement time, after one second of warm-up")
	clientProcessors := flag.Int("client-procs", 4, "GOMAXPROCS of each client")
	serverProcessors := flag.Int("server-procs", 2, "GOMAXPROCS of each server")
	role := flag.String("role", "", "internal: role of a child process")
	flag.Parse()
	var err error
	if *role == "" {
		err = runParent(w, *clientProcessors, *serverProcessors)
	} else {
		err = runChild(*role)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runChild(role string) error {
	var w workload
	if err := json.NewDecoder(os.Stdin).Decode(&w); err != nil {
		return err
	}
	credentials, err := security.LoadCredentials(w.SecretPath)
	if err != nil {
		return err
	}
	run := runClient
	if role == "server" {
		run = runServer
	}
	result, err := run(w, credentials)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

func runParent(w workload, clientProcessors, serverProcessors int) error {
	if w.ClientCount < 1 || w.NodesPerServer < 1 || w.ServerCount*w.NodesPerServer < maxFanOut {
		return fmt.Errorf("the workload needs at least 1 client and %d nodes", maxFanOut)
	}
	directory, err := os.MkdirTemp("", "rpc-benchmark")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	w.SecretPath = filepath.Join(directory, "secret")
	if err := security.GenerateSecretFile(w.SecretPath); err != nil {
		return err
	}
	var listenerFiles []*os.File
	for range w.ServerCount * w.NodesPerServer {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return err
		}
		w.Addresses = append(w.Addresses, listener.Addr().String())
		file, err := listener.File()
		if err := errors.Join(err, listener.Close()); err != nil {
			return err
		}
		listenerFiles = append(listenerFiles, file)
	}
	w.StartTime = time.Now().Add(time.Second)
	servers, clients := make([]report, w.ServerCount), make([]report, w.ClientCount)
	children, ctx := errgroup.WithContext(context.Background())
	for index := range servers {
		files := listenerFiles[index*w.NodesPerServer:][:w.NodesPerServer]
		children.Go(func() error { return executeChild(ctx, w, "server", index, serverProcessors, files, &servers[index]) })
	}
	for index := range clients {
		children.Go(func() error { return executeChild(ctx, w, "client", index, clientProcessors, nil, &clients[index]) })
	}
	if err := children.Wait(); err != nil {
		return err
	}
	printSummary(w, clients, servers)
	return nil
}

func executeChild(ctx context.Context, w workload, role string, index, processorCount int, files []*os.File, result *report) error {
	w.Index = index
	input, err := json.Marshal(w)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, os.Args[0], "-role", role)
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", processorCount))
	command.Stdin, command.Stderr, command.ExtraFiles = bytes.NewReader(input), os.Stderr, files
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("%s %d: %w", role, index, err)
	}
	return json.Unmarshal(output, result)
}

func printSummary(w workload, clients, servers []report) {
	var clientCPU, serverCPU, replyCount float64
	var failureCount int64
	latency := newHistogram()
	for _, client := range clients {
		clientCPU += client.CPUTime.Seconds()
		replyCount += float64(client.ReplyCount)
		failureCount += client.FailureCount
		latency.Merge(hdrhistogram.Import(client.ReadLatency))
	}
	for _, server := range servers {
		serverCPU += server.CPUTime.Seconds()
	}
	seconds := w.Duration.Seconds()
	fmt.Printf("pairs/s=%.0f cores=%.2f cpu_us/pair=%.2f (client=%.2f server=%.2f) read_p50_us=%d read_p99_us=%d failures=%d",
		replyCount/seconds, (clientCPU+serverCPU)/seconds, (clientCPU+serverCPU)*1e6/replyCount, clientCPU*1e6/replyCount,
		serverCPU*1e6/replyCount, latency.ValueAtQuantile(50), latency.ValueAtQuantile(99), failureCount)
	if w.BulkSize > 0 {
		fmt.Printf(" GB/s=%.2f", replyCount*float64(w.BulkSize)/seconds/1e9)
	}
	fmt.Println()
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, 60e6, 2) }

// getCPUTime takes RUSAGE_SELF or RUSAGE_THREAD as scope.
func getCPUTime(scope int) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(scope, &usage); err != nil {
		log.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCPUTime sleeps through the measurement interval and returns the process's CPU time in it.
func measureCPUTime(w workload) time.Duration {
	time.Sleep(time.Until(w.StartTime))
	before := getCPUTime(syscall.RUSAGE_SELF)
	time.Sleep(w.Duration)
	return getCPUTime(syscall.RUSAGE_SELF) - before
}
