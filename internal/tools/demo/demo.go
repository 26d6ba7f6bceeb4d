// Package demo runs a local cluster whose map tiles are overwritten every second, and serves a page
// that reads and verifies them while its buttons impair storage servers.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/demo/terrain"
	"ecstore/internal/tools/devcluster"
)

// Config selects the loopback ports.
type Config struct {
	// Port serves the page; 0 selects a free one.
	Port int
	// BasePort is the first port of the cluster.
	BasePort int
}

// Run serves the demo until ctx ends, and then deletes its data. The running executable must be ecstore.
func Run(ctx context.Context, config Config, output io.Writer) (err error) {
	if config.Port < 0 || config.Port > math.MaxUint16 {
		return fmt.Errorf("--port is %d: expected 0 to %d", config.Port, math.MaxUint16)
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: config.Port})
	if err != nil {
		return fmt.Errorf("--port: %w", err)
	}
	defer listener.Close()
	clusterConfig := devcluster.DefaultConfig
	clusterConfig.BasePort = config.BasePort
	// A busy server keeps several segments of overwritten data, and the tiles total only 2 MiB.
	clusterConfig.StorageFlags = []string{"--segment-size", "4MiB"}
	if clusterConfig.Directory, err = os.MkdirTemp("", "ecstore-demo-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(clusterConfig.Directory)) }()

	fmt.Fprintf(output, "Starting %d storage servers in %s and rendering the map.\n", clusterConfig.NodeCount, clusterConfig.Directory)
	clusterCtx, stopCluster := context.WithCancel(ctx)
	defer stopCluster()
	var serveErr error
	// The cluster stops only after the callback has returned, so no fault restarts a server later.
	err = devcluster.Run(clusterCtx, clusterConfig, output, func(cluster *clusterfile.Cluster) {
		defer stopCluster()
		serveErr = serveDemo(ctx, listener, cluster, clusterConfig.Directory, output)
	})
	if ctx.Err() != nil {
		return err
	}
	return errors.Join(err, serveErr)
}

func serveDemo(ctx context.Context, listener net.Listener, cluster *clusterfile.Cluster, directory string, output io.Writer) error {
	port := listener.Addr().(*net.TCPAddr).Port
	page := &pageServer{
		hosts:     [2]string{fmt.Sprintf("127.0.0.1:%d", port), fmt.Sprintf("localhost:%d", port)},
		endpoints: cluster.Endpoints,
		publisher: &publisher{bucket: newBucketClient(cluster), world: terrain.Generate(), tiles: terrain.ListTiles(), startTime: time.Now()},
		faults:    &faultRunner{directory: directory, servers: cluster.FilterByRole(clusterfile.RoleStorage)},
	}
	if err := page.publisher.bucket.createPublicBucket(ctx, page.hosts); err != nil {
		return err
	}
	if err := page.publisher.publishFrame(ctx, 1); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	server := &http.Server{Handler: page.newHandler(ctx), ReadHeaderTimeout: 10 * time.Second}
	var workers sync.WaitGroup
	workers.Go(func() {
		page.publisher.publishUntilDone(ctx)
		server.Shutdown(context.Background())
		page.faults.running.Wait()
	})
	defer workers.Wait()
	defer cancel()
	fmt.Fprintf(output, "Open http://%s/ in a browser. Ctrl-C stops the cluster and deletes its data.\n", page.hosts[0])
	return server.Serve(listener)
}
