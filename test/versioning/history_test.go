package versioning

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
)

const (
	keyCount = 3
	// Every largeVersionPeriod-th version is linked instead of copied.
	largeVersionPeriod, largeSize = 40, 3 << 20
	requestTimeout                = 20 * time.Second
	never                         = math.MaxInt64
)

// span has the logical times of a request and of its acknowledgement.
type span struct{ start, end int64 }

// version is what the clients know about one acknowledged write.
type version struct {
	key, id string
	// number determines the content. It is 0 for a delete marker.
	number int64
	// deletion has the start of the first deletion, and the end of the first that has succeeded.
	deletion span
}

// history records the requests of concurrent clients, and checks each read against those before it.
type history struct {
	*harness
	clock, acknowledgedCount, checkedCount atomic.Int64

	// pause is held by each request for reading.
	pause sync.RWMutex

	mutex    sync.Mutex
	versions []*version
	// tagUpdates has each update by its start, which is also its value, and lastTagStarts the latest acknowledged start by version ID.
	tagUpdates    map[int64]*span
	lastTagStarts map[string]int64
}

func formatContent(number int64) string {
	unit := fmt.Sprintf("%015d,", number)
	if number%largeVersionPeriod == 0 {
		return strings.Repeat(unit, largeSize/len(unit))
	}
	return strings.Repeat(unit, int(number%1000))
}

func (h *history) withLock(access func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	access()
}

// drawVersion prefers the newest versions, on which the races are. It returns nil before the first.
func (h *history) drawVersion(random *rand.Rand) (drawn *version) {
	h.withLock(func() {
		if count := len(h.versions); count > 0 {
			drawn = h.versions[count-1-random.IntN(min(count, 2*keyCount))]
		}
	})
	return drawn
}

func (h *history) runClient(ctx context.Context, seed uint64) {
	random, clients := rand.New(rand.NewPCG(seed, 0)), []*s3.Client{h.NewS3Client(0), h.NewS3Client(1)}
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond) {
		h.pause.RLock()
		requestCtx, cancel := context.WithTimeout(h.t.Context(), requestTimeout)
		client, key, v := clients[random.IntN(len(clients))], fmt.Sprint("tile", random.IntN(keyCount)), h.drawVersion(random)
		var err error
		switch choice := random.IntN(12); {
		case choice < 4 || v == nil:
			err = h.writeVersion(requestCtx, client, key, choice == 0)
		case choice < 6:
			err = h.deleteByID(requestCtx, client, v)
		case choice < 7:
			err = h.updateTags(requestCtx, client, key, nil)
		case choice < 9:
			err = h.updateTags(requestCtx, client, v.key, &v.id)
		default:
			err = h.checkVersion(requestCtx, client, v)
		}
		cancel()
		h.pause.RUnlock()
		if failure, isResponse := errors.AsType[*smithyhttp.ResponseError](err); isResponse && failure.HTTPStatusCode() == 500 {
			h.t.Errorf("internal error: %v", err)
		}
	}
}

func (h *history) writeVersion(ctx context.Context, client *s3.Client, key string, isDeleteMarker bool) error {
	v := &version{key: key, deletion: span{never, never}}
	if isDeleteMarker {
		output, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: &key})
		if err != nil {
			return err
		}
		v.id = *output.VersionId
	} else {
		v.number = h.clock.Add(1)
		output, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(formatContent(v.number))})
		if err != nil {
			return err
		}
		v.id = *output.VersionId
	}
	h.withLock(func() { h.versions = append(h.versions, v) })
	h.acknowledgedCount.Add(1)
	return nil
}

func (h *history) deleteByID(ctx context.Context, client *s3.Client, v *version) error {
	h.withLock(func() { v.deletion.start = min(v.deletion.start, h.clock.Add(1)) })
	_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: &v.key, VersionId: &v.id})
	if err == nil {
		h.withLock(func() { v.deletion.end = min(v.deletion.end, h.clock.Add(1)) })
	}
	return err
}

func (h *history) updateTags(ctx context.Context, client *s3.Client, key string, id *string) error {
	update := &span{h.clock.Add(1), never}
	h.withLock(func() { h.tagUpdates[update.start] = update })
	tags := &types.Tagging{TagSet: []types.Tag{{Key: new("t"), Value: new(fmt.Sprint(update.start))}}}
	output, err := client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: bucket, Key: &key, VersionId: id, Tagging: tags})
	if err == nil {
		h.withLock(func() {
			update.end, h.lastTagStarts[*output.VersionId] = h.clock.Add(1), max(h.lastTagStarts[*output.VersionId], update.start)
		})
	}
	return err
}

// checkVersion reads v, and returns an error only if the read has no answer.
func (h *history) checkVersion(ctx context.Context, client *s3.Client, v *version) error {
	var before span
	var lastTagStart int64
	h.withLock(func() { before, lastTagStart = v.deletion, h.lastTagStarts[v.id] })
	output, content, err := readBody(ctx, client, v.key, v.id)
	code := ""
	if refusal, isRefusal := errors.AsType[smithy.APIError](err); isRefusal {
		code = refusal.ErrorCode()
	}
	if err != nil && code != "NoSuchVersion" && code != "MethodNotAllowed" {
		return err
	}
	h.checkedCount.Add(1)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if code == "NoSuchVersion" {
		assert.NotEqual(h.t, int64(never), v.deletion.start, "version %+v is lost", *v)
		return nil
	}
	assert.Equal(h.t, int64(never), before.end, "version %+v is visible after its deletion", *v)
	if !assert.Equal(h.t, v.number == 0, err != nil, "version %+v has error=%v", *v, err) || err != nil {
		return nil
	}
	assert.True(h.t, content == formatContent(v.number), "version %+v has other bytes: %.32q", *v, content)
	// The tags are stale if their update had ended before the start of one that was acknowledged before the read.
	tags := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header.Get("X-Ecstore-Tagging")
	start, _ := strconv.ParseInt(strings.TrimPrefix(tags, "t="), 10, 64) // The tags of the PUT have the start 0.
	assert.GreaterOrEqual(h.t, h.tagUpdates[start].end, lastTagStart, "version %+v has lost tags", *v)
	return nil
}
