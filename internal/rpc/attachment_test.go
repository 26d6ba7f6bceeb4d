package rpc

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/buffer"
)

// newAttachment copies payload, and gives the caller a reference to Owner.
func newAttachment(payload []byte, prefixLength, suffixLength int) *Attachment {
	owner := buffer.NewShared(payload[prefixLength : len(payload)-suffixLength])
	return &Attachment{
		Prefix: payload[:prefixLength], Suffix: payload[len(payload)-suffixLength:],
		Data: owner.GetBytes(), Owner: owner, Checksum: crc32.Checksum(owner.GetBytes(), castagnoliTable),
	}
}

// echoChecker expects a reply with payload, and counts those that come with a checksum.
type echoChecker struct {
	t             *testing.T
	payload       []byte
	calls         *sync.WaitGroup
	checksumCount *atomic.Int64
}

func (c echoChecker) Receive(_ uint32, payload []byte, err error) {
	assert.NoError(c.t, err)
	assert.True(c.t, bytes.Equal(c.payload, payload))
	c.calls.Done()
}

func (c echoChecker) ReceiveWithChecksum(token uint32, payload []byte, checksum PayloadChecksum) {
	expected := crc32.Checksum(payload, castagnoliTable)
	assert.True(c.t, checksum.Equals(expected))
	assert.False(c.t, checksum.Equals(expected+1))
	c.checksumCount.Add(1)
	c.Receive(token, payload, nil)
}

func TestAttachmentsArriveAmongOtherFramesAndAreReleased(t *testing.T) {
	content := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(content)
	handler := HandlerFunc(func(call Call, payload []byte) {
		attachment := newAttachment(payload, 2, len(payload)%3)
		call.Reply(attachment)
		attachment.Owner.Release()
	})
	runWithAndWithoutTLS(t, func(t *testing.T, config ServerConfig) {
		peer, random := newTestPeer(t, ClientConfig{}, startServer(t, config, handler)), rand.New(rand.NewPCG(1, 1))
		var calls sync.WaitGroup
		var checksumCount atomic.Int64
		var owners []*buffer.Shared
		// The first round begins before the connection is established.
		for range 4 {
			for range 25 {
				payload := content[random.IntN(1000):][:100+random.IntN(1<<(10+random.IntN(10)))]
				attachment := newAttachment(payload, random.IntN(50), random.IntN(3))
				calls.Add(1)
				require.NoError(t, peer.Call(LaneBulk, attachment, echoChecker{t, payload, &calls, &checksumCount}, 0))
				attachment.Owner.Release()
				owners = append(owners, attachment.Owner)
			}
			calls.Wait()
		}
		require.Positive(t, checksumCount.Load())
		for _, owner := range owners {
			require.Eventually(t, func() bool {
				retained := owner.Retain(1)
				retained.Release()
				return retained == nil
			}, testTimeout, time.Millisecond)
		}
	})
}

func TestAttachmentWithAWrongChecksumIsNotDelivered(t *testing.T) {
	peer := newTestPeer(t, ClientConfig{}, startServer(t, ServerConfig{}, echoHandler))
	attachment := newAttachment(make([]byte, 2*MinAttachmentSize), 1, 1)
	attachment.Data[100]++
	_, err := peer.Exchange(t.Context(), LaneBulk, attachment)
	require.ErrorIs(t, err, ErrConnectionLost)
}
