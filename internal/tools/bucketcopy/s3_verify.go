package bucketcopy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// verifiedRangeLength is the most that ecstore verifies in one request.
const verifiedRangeLength = 16 << 20

// requestVerification makes ecstore read a range from its storage servers, and answer without the bytes.
// Other stores ignore the parameter, and send them.
var requestVerification = AddQuery(url.Values{"x-ecstore-verify": {"true"}})

// findLoss reads all size bytes of key, because HEAD also succeeds for an object that has lost too many fragments. It returns the
// offset of the first range that cannot be read, or nil.
func (b *Bucket) findLoss(ctx context.Context, key string, size int64, timer *time.Timer) (lostOffset *int64, _ error) {
	defer timer.Reset(requestTimeout)
	for offset := int64(0); offset == 0 || offset < size; offset += verifiedRangeLength {
		input, length := &s3.GetObjectInput{Bucket: &b.name, Key: b.formatKey(key)}, min(verifiedRangeLength, size-offset)
		if length > 0 {
			input.Range = new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
		}
		timer.Reset(getProcessingTimeout(length))
		output, err := b.client.GetObject(ctx, input, requestVerification)
		switch {
		case getErrorCode(err) == "InvalidObjectState": // The object is in an archive's storage class.
			return nil, nil
		case getStatusCode(err) == http.StatusServiceUnavailable && getErrorCode(err) != "SlowDown":
			return &offset, nil
		case getErrorCode(err) == "NoSuchKey" || getErrorCode(err) == "InvalidRange":
			return nil, errChanged
		case err != nil:
			return nil, err
		}
		_, err = io.Copy(io.Discard, &timedReader{Reader: output.Body, timer: timer, size: length})
		output.Body.Close()
		if err != nil {
			return &offset, ctx.Err() // A store aborts the response at the first byte that it has lost.
		}
	}
	return nil, nil
}

// verifyPresent sets u.lostOffset. It reads the destination's object only once in an attempt.
func (u *keyUpdate) verifyPresent(ctx context.Context, present description) (err error) {
	if !u.isVerified {
		u.lostOffset, err = u.Destination.findLoss(ctx, u.key, present.size, u.timer)
		u.isVerified = true
	}
	if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	return nil
}
