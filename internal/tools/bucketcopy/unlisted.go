package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// MinIO serves the key "14/0/0.png" beside an object "14", but omits it from its listings. No request reveals that, so
// only an inventory can name such keys.

const unlistedKeysAdvice = `the source is MinIO, which does not list the keys under "14/" if it also has an object "14". ` +
	`Name all keys with --keys-from FILE, or pass --trust-listing if no key continues another one after a slash`

var errMalformedKey = errors.New("the source has no such key, and its line in the inventory has a quote, a separator, a backslash or surrounding white space; " +
	"write only the key on each line, or remove the line if the key was deleted")

// isMinIO also examines the owner of an object, because a reverse proxy replaces the Server header.
func (b *Bucket) isMinIO(ctx context.Context) (bool, error) {
	page, err := b.readFirstPage(ctx)
	if err != nil {
		return false, err
	}
	for _, entry := range page.Contents {
		if entry.Owner != nil && aws.ToString(entry.Owner.DisplayName) == "minio" {
			return true, nil
		}
	}
	return strings.HasPrefix(getResponseHeader(page.ResultMetadata).Get("Server"), "MinIO"), nil
}

// checkListing refuses --delete from a source whose listing may be incomplete. Any other such run copies the listed keys before it fails.
func (j *Job) checkListing(ctx context.Context, source *Bucket) error {
	if j.Inventory != nil || j.TrustsListing {
		return nil
	}
	isMinIO, err := source.isMinIO(ctx)
	if err != nil {
		return fmt.Errorf("list the source: %w", err)
	}
	if isMinIO && j.DeleteExtraKeys {
		return errors.New("nothing was copied or deleted: " + unlistedKeysAdvice)
	}
	j.mayOmitKeys = isMinIO
	return nil
}

// copyInventory follows the pass over the source's listing. It fails if the source has none of the inventory's keys,
// because the inventory then has another form or describes another bucket.
func (j *Job) copyInventory(ctx context.Context) error {
	if j.Inventory == nil {
		return nil
	}
	if _, err := j.processKeys(ctx, j.Inventory.readKeys(j.Source.getPrefix()), j.copyInventoryKey); err != nil {
		return fmt.Errorf("read the inventory: %w", err)
	}
	if j.GetSummary().FoundInventoryKeys == 0 {
		return fmt.Errorf("no key of the inventory was found under the source's prefix %q, so nothing was deleted: "+
			"each line must be one whole key, without the bucket, quotes, surrounding white space or percent-encoding", j.Source.getPrefix())
	}
	return nil
}

// copyInventoryKey counts only a change of the destination, because another pass counts and verifies an equal copy.
func (j *Job) copyInventoryKey(ctx context.Context, key string, timer *time.Timer) (Summary, error) {
	if j.Destination.getPrefix()+key == "" {
		return Summary{}, nil // The root of a bucket has no key.
	}
	update := keyUpdate{Job: j, key: key, timer: timer}
	result, err := update.updateKey(ctx)
	result.Unchanged, result.Extra, result.Kept = 0, 0, 0
	if j.IsDryRun && result != (Summary{}) && errors.Is(j.requireUnlisted(ctx, key), errUnservedKey) {
		result = Summary{} // The pass over the listing has counted the same difference.
	}
	switch wholeKey := j.Source.getPrefix() + key; {
	case err != nil || !isDataKey(key):
	case update.isInSource:
		result.FoundInventoryKeys = 1
	case strings.ContainsAny(key, "\"\\,;\t\ufeff") || strings.TrimSpace(wholeKey) != wholeKey:
		// An editor or a spreadsheet has probably changed the line, and the key that it means would be omitted.
		err = errMalformedKey
	default:
		result.AbsentInventoryKeys = 1
		j.mutex.Lock()
		j.absentKeyExample = wholeKey
		j.mutex.Unlock()
	}
	return result, err
}

// GetWarnings returns the reasons for which the copy may be incomplete although no key has failed. Run must have returned.
func (j *Job) GetWarnings() (warnings []string) {
	if s := j.summary; s.AbsentInventoryKeys > 0 {
		warnings = append(warnings, fmt.Sprintf("the source lacks %d of the inventory's %d keys, such as %q",
			s.AbsentInventoryKeys, s.AbsentInventoryKeys+s.FoundInventoryKeys, j.absentKeyExample))
	}
	return warnings
}
