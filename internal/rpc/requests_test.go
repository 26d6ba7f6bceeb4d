package rpc

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testloop"
)

// batchHandlerFunc adapts a function to BatchHandler.
type batchHandlerFunc func(requests []Request, replies *ReplyBatch)

func (batchHandlerFunc) Handle(Call, []byte) { panic("Handle of a BatchHandler was called") }

func (f batchHandlerFunc) HandleBatch(requests []Request, replies *ReplyBatch) { f(requests, replies) }

func isChangePayload(payload []byte) bool { return bytes.HasPrefix(payload, []byte("change")) }

func TestBatchHandlerRepliesReachTheirOwnCalls(t *testing.T) {
	handler := batchHandlerFunc(func(requests []Request, replies *ReplyBatch) {
		assert.LessOrEqual(t, len(requests), MaxBatchLength)
		for _, request := range requests {
			replies.AddReply(request.Call, Bytes(request.Payload))
		}
	})
	runWithAndWithoutTLS(t, func(t *testing.T, config ServerConfig) {
		config.IsDeferrable = isChangePayload
		peer := newTestPeer(t, ClientConfig{}, startServer(t, config, handler))
		random := rand.New(rand.NewPCG(1, 2))
		var replies sync.WaitGroup
		for index := range 6000 {
			prefix := []string{"read", "change"}[random.IntN(2)]
			expected := fmt.Sprintf("%s%*d", prefix, random.IntN(1<<random.IntN(18))/(1+index%8), index)
			replies.Add(1)
			require.NoError(t, peer.Call(Lane(index/5000), Bytes(expected), ReceiverFunc(func(_ uint32, payload []byte, err error) {
				defer replies.Done()
				assert.NoError(t, err)
				assert.True(t, expected == string(payload), "reply differs for index=%d", index)
			}), 0))
		}
		replies.Wait()
	})
}

func TestLongRunOfRequestsLetsOtherTasksRun(t *testing.T) {
	const requestCount = 4 * MaxBatchLength
	other, handledCount := testloop.Pool.NewTask(nil), 0
	tcp := dialAuthenticated(t, startServer(t, ServerConfig{}, batchHandlerFunc(func(requests []Request, replies *ReplyBatch) {
		other.Wake()
		for _, request := range requests {
			replies.AddReply(request.Call, nil)
		}
		handledCount += len(requests)
		// This stands for the processor time of the batch.
		time.Sleep(maxReplyHoldTime)
	})))
	other.Run(func() {
		// The server reads the requests at once, because this task keeps the loop until all are written.
		_, err := tcp.Write(bytes.Repeat(encodeTestFrame(t, kindRequest, 1, nil), requestCount))
		assert.NoError(t, err)
		other.Wait()
		assert.Less(t, handledCount, requestCount)
	})
}

func TestOversizedBatchedReplyFailsOnlyItsCall(t *testing.T) {
	address, calls := startManualServer(t, ServerConfig{})
	peer := newTestPeer(t, ClientConfig{}, address)
	outcomes := []<-chan callOutcome{startCall(t, peer, ""), startCall(t, peer, ""), startCall(t, peer, "")}
	var batch ReplyBatch
	for _, reply := range []Bytes{Bytes("first"), make(Bytes, MaxMessageSize+1), Bytes("last")} {
		batch.AddReply(awaitValue(t, calls), reply)
	}
	batch.Flush()
	require.Equal(t, callOutcome{payload: "first"}, awaitValue(t, outcomes[0]))
	require.ErrorIs(t, awaitValue(t, outcomes[1]).err, ErrMessageTooLarge)
	require.Equal(t, callOutcome{payload: "last"}, awaitValue(t, outcomes[2]))
}

func TestReadOvertakesABacklogOfChangesWhichStayInOrder(t *testing.T) {
	const changeCount = 4 * maxTurnLength
	handled, resume := make(chan string, changeCount+1), make(chan struct{})
	address := startServer(t, ServerConfig{IsDeferrable: isChangePayload}, batchHandlerFunc(func(requests []Request, replies *ReplyBatch) {
		for _, request := range requests {
			handled <- string(request.Payload)
			replies.AddReply(request.Call, nil)
		}
		replies.RunBlocking(func() { <-resume })
	}))
	tcp := dialAuthenticated(t, address)
	// The changes are one group, so the server gets them at once.
	var group []byte
	var expected []string
	lastOffset := 0
	for index := range changeCount {
		expected, lastOffset = append(expected, fmt.Sprint("change", index)), len(group)
		group, _ = appendDraft(group, Bytes(expected[index]))
		writeHeader(group[lastOffset:], kindNotification, 0)
	}
	finishGroup(group, lastOffset)
	_, err := tcp.Write(group)
	require.NoError(t, err)
	actual := []string{awaitValue(t, handled)}
	_, err = tcp.Write(encodeTestFrame(t, kindRequest, 1, []byte("read")))
	require.NoError(t, err)
	close(resume)
	_, err = io.ReadFull(tcp, make([]byte, headerSize))
	require.NoError(t, err)
	for range changeCount {
		actual = append(actual, awaitValue(t, handled))
	}
	require.Less(t, slices.Index(actual, "read"), changeCount)
	require.Equal(t, expected, slices.DeleteFunc(actual, func(payload string) bool { return strings.HasPrefix(payload, "read") }))
}
