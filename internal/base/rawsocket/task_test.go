package rawsocket

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/eventloop"
	"ecstore/internal/testutil/testloop"
)

// taskReader is a TaskSocket that reads as an io.Reader.
type taskReader struct {
	*TaskSocket
	destination []byte
	count       int
}

func (r *taskReader) Read(destination []byte) (int, error) {
	r.destination, r.count = destination, 0
	err := r.WaitAndRead()
	return r.count, err
}

func connectTask(t *testing.T) (reader *taskReader, task *eventloop.Task, remote net.Conn) {
	_, local, remote := connectPair(t)
	reader, task = new(taskReader), testloop.Pool.NewTask(nil)
	var err error
	reader.TaskSocket, err = MoveToTask(local.(*net.TCPConn), task, func() (err error) {
		reader.count, err = reader.ReadAvailable(reader.destination)
		return err
	})
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	return reader, task, remote
}

func TestTaskFindsTheEndThatArrivedWithTheLastBytes(t *testing.T) {
	reader, task, remote := connectTask(t)
	task.Run(func() {
		// The loop polls only afterwards, so the bytes and the end are one event.
		_, err := remote.Write([]byte("last"))
		assert.NoError(t, err)
		assert.NoError(t, remote.Close())
		actual, err := io.ReadAll(reader)
		assert.NoError(t, err)
		assert.Equal(t, "last", string(actual))
	})
}

func TestWriteToAFullTaskSocketEndsAtItsTimeoutOrAtClose(t *testing.T) {
	reader, task, _ := connectTask(t)
	chunks := [][]byte{make([]byte, 1<<20)}
	writeUntilError := func(timeout time.Duration) (err error) {
		for err == nil {
			_, err = reader.WriteChunks(chunks, 0, timeout)
		}
		return err
	}
	require.ErrorIs(t, writeUntilError(time.Millisecond), os.ErrDeadlineExceeded)
	writeErrors := make(chan error)
	go func() { writeErrors <- writeUntilError(time.Hour) }()
	task.Run(func() {
		go reader.Close()
		_, err := reader.Read(make([]byte, 1))
		assert.Error(t, err)
	})
	require.NotErrorIs(t, <-writeErrors, os.ErrDeadlineExceeded)
}
