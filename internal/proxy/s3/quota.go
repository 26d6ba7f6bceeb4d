package s3

import (
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/s3err"
)

// checkQuota refuses the requests that add data. A completion adds none, because its parts are counted already.
func (r *request) checkQuota() error {
	if r.operation.action != policy.PutObject || r.operation.route == completeUploadRoute || !r.bucket.Quota.IsReached {
		return nil
	}
	return s3err.QuotaExceeded.Errorf("bucket %q has reached its quota; delete objects or uploads, or have the quota raised", r.bucketName)
}
