package catalog

// AccessRemoval describes a change that only removes the policy or the public ACL of a bucket. Unlike the whole bucket, it always
// fits into the space that full servers keep for the log. It needs format 5.
type AccessRemoval struct {
	BucketName           string `json:"bucket"`
	RemovesPolicy        bool   `json:"policy,omitempty"`
	RemovesPublicRead    bool   `json:"public_read,omitempty"`
	ConfigurationVersion int    `json:"configuration_version"`
}

// FindAccessRemoval returns the zero value unless an AccessRemoval turns previous into next, which may be nil.
func FindAccessRemoval(previous Bucket, next *Bucket) AccessRemoval {
	if next == nil {
		return AccessRemoval{}
	}
	removal := AccessRemoval{next.Name, previous.Policy != "" && next.Policy == "", previous.PublicRead && !next.PublicRead, next.ConfigurationVersion}
	if !removal.RemovesPolicy && !removal.RemovesPublicRead || *removal.applyTo(previous) != *next {
		return AccessRemoval{}
	}
	return removal
}

func (r AccessRemoval) applyTo(bucket Bucket) *Bucket {
	if r.RemovesPolicy {
		bucket.Policy = ""
	}
	bucket.PublicRead, bucket.ConfigurationVersion = bucket.PublicRead && !r.RemovesPublicRead, r.ConfigurationVersion
	return &bucket
}
