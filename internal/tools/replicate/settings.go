package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/tools/bucketcopy"
)

// expiryDrainTime exceeds the 3 s for which expiry relies on the rules that it has read, and the deadline of its last deletion.
const expiryDrainTime = 9 * time.Second

// setting is one part of a bucket's configuration. The zero T stands for a bucket without it.
type setting[T any] struct {
	name  string
	read  func(ctx context.Context, client *s3.Client, bucket *string) (T, error)
	write func(ctx context.Context, client *s3.Client, bucket *string, value T) error
}

func (s setting[T]) readValue(ctx context.Context, site *Site) (value T, err error) {
	value, err = s.read(ctx, site.bucket.GetClient(), &site.feed.Bucket)
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	// A missing bucket must not count as a missing setting.
	if err == nil || hasResponse && response.HTTPStatusCode() == http.StatusNotFound && !bucketcopy.IsAccessError(err) {
		return value, nil
	}
	return value, fmt.Errorf("read the %s of %s: %w", s.name, site.location, err)
}

// copyValue gives destination the converted value of source, unless it has that.
func (s setting[T]) copyValue(ctx context.Context, source, destination *Site, convert func(T) T) error {
	value, err := s.readValue(ctx, source)
	if err != nil {
		return err
	}
	value = convert(value)
	present, err := s.readValue(ctx, destination)
	if err != nil || reflect.DeepEqual(value, present) {
		return err
	}
	if err := s.write(ctx, destination.bucket.GetClient(), &destination.feed.Bucket, value); err != nil {
		return fmt.Errorf("write the %s of %s: %w", s.name, destination.location, err)
	}
	destination.logger.Info("changed a setting", "setting", s.name, "location", destination.location)
	return nil
}

func keepValue[T any](value T) T { return value }

func (r *Replicator) copiesSettings() bool {
	return !r.SkipsSettings && r.Source.feed.Prefix == "" && r.Destination.feed.Prefix == ""
}

// copySettings makes one attempt.
func (r *Replicator) copySettings(ctx context.Context) error {
	source, destination := r.Source, r.Destination
	if !r.copiesSettings() {
		return nil
	}
	from, to := "arn:aws:s3:::"+source.feed.Bucket, "arn:aws:s3:::"+destination.feed.Bucket
	return errors.Join(
		policySetting.copyValue(ctx, source, destination, strings.NewReplacer(from+`"`, to+`"`, from+"/", to+"/", from+`\/`, to+`\/`).Replace),
		publicListingSetting.copyValue(ctx, source, destination, keepValue),
		corsSetting.copyValue(ctx, source, destination, keepValue),
		destination.suspendRulesOf(ctx, source))
}

// suspendRulesOf makes one attempt to give s the suspended lifecycle rules of source. If s refuses them, it loses its own, because a
// promotion would enable those, and they may expire what the source now keeps.
func (s *Site) suspendRulesOf(ctx context.Context, source *Site) error {
	err := lifecycleSetting.copyValue(ctx, source, s, suspendExpiry)
	if response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse && response.HTTPStatusCode() == http.StatusBadRequest && source != s {
		return errors.Join(err, lifecycleSetting.copyValue(ctx, s, s, func([]types.LifecycleRule) []types.LifecycleRule { return nil }))
	}
	return err
}

// stopExpiry returns once no lifecycle rule deletes a current object of the destination, and reports whether one may have done so
// until then. It refuses a rule that the replicator must not change.
func (r *Replicator) stopExpiry(ctx context.Context) (hadExpiry bool, _ error) {
	destination := r.Destination
	err := destination.retryRequest(ctx, "suspend the lifecycle rules", func() error {
		rules, err := lifecycleSetting.readValue(ctx, destination)
		if err != nil {
			return err
		}
		for _, rule := range rules {
			prefix := getRulePrefix(rule)
			if !strings.HasPrefix(prefix, destination.feed.Prefix) && !strings.HasPrefix(destination.feed.Prefix, prefix) {
				continue
			}
			// A rule may have been disabled a moment ago, by the operator or by an interrupted failback.
			hadExpiry = hadExpiry || expiresCurrentObjects(rule)
			if expiresCurrentObjects(rule) && rule.Status == types.ExpirationStatusEnabled && !r.copiesSettings() {
				return fmt.Errorf("%w: the lifecycle rule %q of %s deletes objects that the failback would not copy again; disable it, and repeat the command",
					errRefused, aws.ToString(rule.ID), destination.location)
			}
		}
		if !r.copiesSettings() {
			return nil
		}
		return destination.suspendRulesOf(ctx, destination)
	})
	if bucketcopy.IsAccessError(err) && !r.copiesSettings() {
		r.Logger.Warn("the key may not read the lifecycle rules of the destination; none of them may expire its objects", "error", err)
		return false, nil
	}
	if err == nil && hadExpiry {
		interruptible.Sleep(ctx, expiryDrainTime)
	}
	return hadExpiry, cmp.Or(err, ctx.Err())
}

func expiresCurrentObjects(rule types.LifecycleRule) bool {
	return rule.Expiration != nil && (rule.Expiration.Days != nil || rule.Expiration.Date != nil)
}

func getRulePrefix(rule types.LifecycleRule) string {
	switch filter := rule.Filter; {
	case filter == nil:
		return "" // The older form of a prefix is not examined, so such a rule counts for every key.
	case filter.And != nil:
		return aws.ToString(filter.And.Prefix)
	default:
		return aws.ToString(filter.Prefix)
	}
}

var policySetting = setting[string]{
	name: "policy",
	read: func(ctx context.Context, client *s3.Client, bucket *string) (string, error) {
		output, err := client.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: bucket})
		if err != nil {
			return "", err
		}
		return aws.ToString(output.Policy), nil
	},
	write: func(ctx context.Context, client *s3.Client, bucket *string, policy string) (err error) {
		if policy == "" {
			_, err = client.DeleteBucketPolicy(ctx, &s3.DeleteBucketPolicyInput{Bucket: bucket})
		} else {
			_, err = client.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: bucket, Policy: &policy})
		}
		return err
	},
}

var publicListingSetting = setting[bool]{
	name: "ACL",
	read: func(ctx context.Context, client *s3.Client, bucket *string) (bool, error) {
		output, err := client.GetBucketAcl(ctx, &s3.GetBucketAclInput{Bucket: bucket})
		return err == nil && slices.ContainsFunc(output.Grants, func(grant types.Grant) bool { return grant.Grantee != nil && grant.Grantee.URI != nil }), err
	},
	write: func(ctx context.Context, client *s3.Client, bucket *string, isPublic bool) error {
		input := &s3.PutBucketAclInput{Bucket: bucket, ACL: types.BucketCannedACLPrivate}
		if isPublic {
			input.ACL = types.BucketCannedACLPublicRead
		}
		_, err := client.PutBucketAcl(ctx, input)
		return err
	},
}

var corsSetting = setting[[]types.CORSRule]{
	name: "CORS rules",
	read: func(ctx context.Context, client *s3.Client, bucket *string) ([]types.CORSRule, error) {
		output, err := client.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: bucket})
		if err != nil {
			return nil, err
		}
		return output.CORSRules, nil
	},
	write: func(ctx context.Context, client *s3.Client, bucket *string, rules []types.CORSRule) (err error) {
		if rules == nil {
			_, err = client.DeleteBucketCors(ctx, &s3.DeleteBucketCorsInput{Bucket: bucket})
		} else {
			_, err = client.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: rules}})
		}
		return err
	},
}

var lifecycleSetting = setting[[]types.LifecycleRule]{
	name: "lifecycle rules",
	read: func(ctx context.Context, client *s3.Client, bucket *string) ([]types.LifecycleRule, error) {
		output, err := client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: bucket})
		if err != nil {
			return nil, err
		}
		return output.Rules, nil
	},
	write: func(ctx context.Context, client *s3.Client, bucket *string, rules []types.LifecycleRule) (err error) {
		if rules == nil {
			_, err = client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: bucket})
		} else {
			_, err = client.PutBucketLifecycleConfiguration(ctx,
				&s3.PutBucketLifecycleConfigurationInput{Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules}})
		}
		return err
	},
}

// These prefixes of rule IDs let a promotion restore the rules without the source, which may be gone.
const (
	suspendedRulePrefix = "replica-suspended:"
	partialRulePrefix   = "replica-partial:"
)

// suspendExpiry disables each rule that expires current objects, and adds one for its other actions. The source's expiries are
// replicated. The destination's own would delete objects for which the source has meanwhile lost the rule, or changed the tags.
func suspendExpiry(rules []types.LifecycleRule) (converted []types.LifecycleRule) {
	for _, rule := range rules {
		if rule.Status != types.ExpirationStatusEnabled || !expiresCurrentObjects(rule) {
			converted = append(converted, rule)
			continue
		}
		suspended, partial := rule, rule
		suspended.ID, suspended.Status = new(suspendedRulePrefix+aws.ToString(rule.ID)), types.ExpirationStatusDisabled
		partial.ID, partial.Expiration = new(partialRulePrefix+aws.ToString(rule.ID)), nil
		converted = append(converted, suspended)
		if partial.AbortIncompleteMultipartUpload != nil || partial.NoncurrentVersionExpiration != nil {
			converted = append(converted, partial)
		}
	}
	return converted
}

// resumeExpiry reverses suspendExpiry.
func resumeExpiry(rules []types.LifecycleRule) (converted []types.LifecycleRule) {
	for _, rule := range rules {
		if id, isSuspended := strings.CutPrefix(aws.ToString(rule.ID), suspendedRulePrefix); isSuspended {
			rule.ID, rule.Status = &id, types.ExpirationStatusEnabled
		}
		if !strings.HasPrefix(aws.ToString(rule.ID), partialRulePrefix) {
			converted = append(converted, rule)
		}
	}
	return converted
}
