package bucketcopy

import (
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// maxClientAttempts outlasts the restart of a proxy or of several servers.
const maxClientAttempts = 6

// NewRetryingClient returns a client of the bucket for requests without a streamed body, with the name and the prefix of the bucket.
func (b *Bucket) NewRetryingClient() (_ *s3.Client, name, prefix string) {
	retryer := retry.NewStandard(func(options *retry.StandardOptions) {
		options.MaxAttempts, options.RateLimiter = maxClientAttempts, ratelimit.None
	})
	return s3.New(b.client.Options(), func(options *s3.Options) { options.Retryer = retryer }), b.name, b.prefix
}
