package transfer

import (
	"crypto/md5"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// The roofline benchmarks make only the passes over the bytes that a large GET or PUT cannot omit, with buffers that stay in the
// processor's cache and without a protocol. They report the CPU time of each pass of the proxy and the server. $TMPDIR holds the files.

const (
	rooflineStreamCount = 8
	// rooflineStripeCount stripes make an object of about 256 MiB.
	rooflineStripeCount = 410
	rooflineObjectBytes = rooflineStripeCount * erasure.MaxStripeLength
	rooflineChunkBytes  = erasure.MaxChunkLength + erasure.ChecksumLength
	rooflineGetBytes    = erasure.MaxStripeLength / 2
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// bytePass is one step of a role, which gets the index of the current buffer in its object. Without a name it is not reported.
type bytePass struct {
	name string
	run  func(bufferIndex int64) error
}

// roofline runs each role on a thread of its own, and sums the CPU time of the passes by name.
type roofline struct {
	b         *testing.B
	roles     [][]bytePass
	mutex     sync.Mutex
	durations map[string]time.Duration
}

func (r *roofline) addRole(passes ...bytePass) { r.roles = append(r.roles, passes) }

// connectSockets returns both ends of a loopback connection. They block in the kernel, so that a wait costs no call of the scheduler.
func (r *roofline) connectSockets() (sender, receiver *os.File) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(r.b, err)
	defer listener.Close()
	detach := func(connection net.Conn, err error) *os.File {
		require.NoError(r.b, err)
		defer connection.Close()
		file, err := connection.(*net.TCPConn).File()
		require.NoError(r.b, err)
		require.NoError(r.b, unix.SetNonblock(int(file.Fd()), false))
		r.b.Cleanup(func() { file.Close() })
		return file
	}
	return detach(net.Dial("tcp", listener.Addr().String())), detach(listener.Accept())
}

// createFile returns a file whose pages are allocated, as those of a recycled segment are.
func (r *roofline) createFile(block []byte, blockCount int) *os.File {
	file, err := os.Create(filepath.Join(r.b.TempDir(), "segment"))
	require.NoError(r.b, err)
	r.b.Cleanup(func() { file.Close() })
	for range blockCount {
		_, err := file.Write(block)
		require.NoError(r.b, err)
	}
	return file
}

func getThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // The clock exists in every supported kernel.
	return time.Duration(now.Nano())
}

// runRoles transfers b.N objects of bufferCount buffers in each stream.
func (r *roofline) runRoles(bufferCount int64) {
	r.b.ResetTimer()
	var group sync.WaitGroup
	for _, passes := range r.roles {
		group.Go(func() { r.runRole(passes, bufferCount) })
	}
	group.Wait()
	gigabyteCount := float64(r.b.N) * rooflineStreamCount * rooflineObjectBytes / 1e9
	var total time.Duration
	for name, duration := range r.durations {
		r.b.ReportMetric(duration.Seconds()*1000/gigabyteCount, name+"-ms/GB")
		total += duration
	}
	r.b.ReportMetric(gigabyteCount*1000/total.Seconds(), "MB/CPU-s")
}

func (r *roofline) runRole(passes []bytePass, bufferCount int64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	durations, start := make([]time.Duration, len(passes)), getThreadCPUTime()
	for index := range int64(r.b.N) * bufferCount {
		for passIndex, pass := range passes {
			if err := pass.run(index % bufferCount); err != nil {
				// The peers of the role would block for good.
				panic(fmt.Sprintf("pass=%q: %v", pass.name, err))
			}
			end := getThreadCPUTime()
			durations[passIndex], start = durations[passIndex]+end-start, end
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for passIndex, pass := range passes {
		if pass.name != "" {
			r.durations[pass.name] += durations[passIndex]
		}
	}
}

func newWritePass(name string, destination io.Writer, data []byte) bytePass {
	return bytePass{name, func(int64) error {
		_, err := destination.Write(data)
		return err
	}}
}

func newReceivePass(name string, socket io.Reader, data []byte) bytePass {
	return bytePass{name, func(int64) error {
		_, err := io.ReadFull(socket, data)
		return err
	}}
}

func newFilePass(name string, access func(data []byte, offset int64) (int, error), data []byte) bytePass {
	return bytePass{name, func(bufferIndex int64) error {
		_, err := access(data, bufferIndex*int64(len(data)))
		return err
	}}
}

func BenchmarkRooflineGet(b *testing.B) {
	const bufferCount = rooflineObjectBytes / rooflineGetBytes
	r := roofline{b: b, durations: map[string]time.Duration{}}
	for range rooflineStreamCount {
		serverData, proxyData := make([]byte, rooflineGetBytes), make([]byte, rooflineGetBytes)
		toProxy, fromServer := r.connectSockets()
		toClient, fromProxy := r.connectSockets()
		r.addRole(newFilePass("server-read", r.createFile(serverData, bufferCount).ReadAt, serverData),
			newWritePass("server-crc32", crc32.New(castagnoliTable), serverData), newWritePass("server-send", toProxy, serverData))
		r.addRole(newReceivePass("proxy-receive", fromServer, proxyData), newWritePass("proxy-crc32", crc32.New(castagnoliTable), proxyData),
			newWritePass("proxy-crc64", crc64nvme.New(), proxyData), newWritePass("proxy-send", toClient, proxyData))
		r.addRole(newReceivePass("", fromProxy, make([]byte, rooflineGetBytes)))
	}
	r.runRoles(bufferCount)
}

func BenchmarkRooflinePut(b *testing.B) {
	r := roofline{b: b, durations: map[string]time.Duration{}}
	layout := erasure.NewLayout(&protocol.Marker{Size: erasure.MaxStripeLength})
	span := layout.FindBlock(0)
	for range rooflineStreamCount {
		stripe, serverData := make([]byte, protocol.SlotCount*rooflineChunkBytes), make([]byte, protocol.SlotCount*rooflineChunkBytes)
		body := stripe[:erasure.MaxStripeLength]
		var chunks erasure.Chunks
		for index := range chunks {
			chunks[index] = stripe[index*rooflineChunkBytes:][:rooflineChunkBytes]
		}
		toProxy, fromClient := r.connectSockets()
		toServer, fromProxy := r.connectSockets()
		encodePass := bytePass{"proxy-parity-crc32", func(int64) error {
			span.EncodeRuns(&chunks)
			return nil
		}}
		r.addRole(newWritePass("", toProxy, make([]byte, len(body))))
		r.addRole(newReceivePass("proxy-receive", fromClient, body), newWritePass("proxy-md5", md5.New(), body),
			newWritePass("proxy-crc64", crc64nvme.New(), body), encodePass, newWritePass("proxy-send", toServer, stripe))
		r.addRole(newReceivePass("server-receive", fromProxy, serverData), newWritePass("server-crc32", crc32.New(castagnoliTable), serverData),
			newFilePass("server-write", r.createFile(serverData, rooflineStripeCount).WriteAt, serverData))
	}
	r.runRoles(rooflineStripeCount)
}
