package audit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The SDK neither pipelines requests nor closes a connection between two responses, so the readers of this file use sockets.

// numberedKey has one writer, whose versions have consecutive numbers.
type numberedKey struct {
	index   uint64
	name    string
	getURLs [proxyCount]*url.URL
	// minNumber is the highest number that a PUT has acknowledged or a GET has returned.
	minNumber atomic.Uint64
}

// generateBody returns the bytes of a version, which begin with its number. One in twenty is near the limit of whole copies.
func (k *numberedKey) generateBody(number uint64) []byte {
	random := rand.New(rand.NewPCG(k.index, number))
	size := random.IntN(1 << (8 + random.IntN(10)))
	if random.IntN(20) == 0 {
		size = uncopiedSize - random.IntN(uncopiedSize/10)
	}
	body := binary.LittleEndian.AppendUint64(make([]byte, 0, size+8), number)
	for len(body) < size {
		body = binary.LittleEndian.AppendUint64(body, random.Uint64())
	}
	return body
}

func (k *numberedKey) raiseMinNumber(number uint64) {
	previous := k.minNumber.Load()
	for previous < number && !k.minNumber.CompareAndSwap(previous, number) {
		previous = k.minNumber.Load()
	}
}

func (k *numberedKey) putVersion(c *cluster, number uint64) error {
	_, err := c.pickClient().S3.PutObject(c.t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &k.name, Body: bytes.NewReader(k.generateBody(number))})
	if err == nil {
		k.raiseMinNumber(number)
	}
	return err
}

// checkResponse takes the minNumber from before the request was sent. It returns false for a refusal.
func (k *numberedKey) checkResponse(t *testing.T, reader *bufio.Reader, minNumber uint64) (isAnswered bool) {
	response, err := http.ReadResponse(reader, nil)
	if !assert.NoError(t, err) || response.StatusCode == http.StatusServiceUnavailable {
		return false
	}
	body, err := io.ReadAll(response.Body)
	if !assert.NoError(t, err) || !assert.Equal(t, http.StatusOK, response.StatusCode) {
		return false
	}
	number := binary.LittleEndian.Uint64(body)
	assert.GreaterOrEqual(t, number, minNumber, "key=%s is stale", k.name)
	assert.True(t, bytes.Equal(k.generateBody(number), body), "key=%s has wrong bytes for number=%d", k.name, number)
	k.raiseMinNumber(number)
	return true
}

// readPipelined sends batches of GETs on one connection, until it closes or resets that with responses outstanding.
func readPipelined(t *testing.T, keys []*numberedKey) (answerCount int64) {
	proxyIndex := rand.N(proxyCount)
	host := keys[0].getURLs[proxyIndex].Host
	connection, err := net.Dial("tcp", host)
	if !assert.NoError(t, err) {
		return 0
	}
	defer connection.Close()
	assert.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	assert.NoError(t, connection.(*net.TCPConn).SetLinger(-rand.N(2)))
	for reader, maxAnswerCount := bufio.NewReader(connection), rand.Int64N(100); ; {
		var requests []byte
		batch := make([]*numberedKey, 1+rand.N(2)*rand.N(8))
		minNumbers := make([]uint64, len(batch))
		for index := range batch {
			batch[index] = keys[rand.N(len(keys))]
			minNumbers[index] = batch[index].minNumber.Load()
			requests = fmt.Appendf(requests, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", batch[index].getURLs[proxyIndex].RequestURI(), host)
		}
		_, err = connection.Write(requests)
		assert.NoError(t, err)
		for index, key := range batch {
			if answerCount == maxAnswerCount || !key.checkResponse(t, reader, minNumbers[index]) {
				return answerCount
			}
			answerCount++
		}
	}
}

// Many readers of few keys share their rounds, and a GET may join only a round of which no server has a request.
func TestPipelinedReadsOfHotKeysAreCurrentAndWhole(t *testing.T) {
	requireAllScenarios(t)
	const keyCount, readerCount, minAnswerCount = 3, 120, 50_000
	c := startCluster(t, 14)
	writers := newWorkerGroup()
	defer writers.stopWorkers()
	var keys []*numberedKey
	for index := range uint64(keyCount) {
		key, number := &numberedKey{index: index, name: fmt.Sprint("hot/", index)}, uint64(1)
		for proxyIndex, client := range c.clients {
			request, err := s3.NewPresignClient(client.S3).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String(bucketName), Key: &key.name})
			require.NoError(t, err)
			key.getURLs[proxyIndex], err = url.Parse(request.URL)
			require.NoError(t, err)
		}
		require.NoError(t, key.putVersion(c, number))
		keys = append(keys, key)
		writers.startWorkers(1, time.Millisecond, func() {
			number++
			_ = key.putVersion(c, number) // A saturated proxy may refuse it.
		})
	}
	var answerCount atomic.Int64
	var readers sync.WaitGroup
	start := time.Now()
	for range readerCount {
		readers.Go(func() {
			for answerCount.Load() < minAnswerCount && !t.Failed() && assert.Less(t, time.Since(start), waitTimeout) {
				answerCount.Add(readPipelined(t, keys))
			}
		})
	}
	readers.Wait()
	for _, key := range keys {
		require.Greater(t, key.minNumber.Load(), uint64(1), "key=%s was never overwritten", key.name)
	}
}
