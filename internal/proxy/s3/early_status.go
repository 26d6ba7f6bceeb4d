package s3

import "strings"

// A heartbeat sends status 200 before the outcome is known. A client that reads only the status would take a failed copy
// or completion for a success, and a move would then delete its source. Only the clients in this file get that early status.

// sdkInvocationHeader is sent by the current AWS SDKs, and so by the aws CLI, boto3 and rclone. It identifies them even if
// the application replaces the User-Agent.
const sdkInvocationHeader = "amz-sdk-invocation-id"

// errorParsingAgents lists the clients without sdkInvocationHeader that report an Error document in the body of a 200.
var errorParsingAgents = [...]struct {
	// product is a substring of the User-Agent.
	product          string
	parsesCopyErrors bool
}{
	{"aws-sdk-go/", true},
	// Older releases of rclone use version 1 of the AWS SDK for Go under their own name.
	{"rclone/", true},
	// minio-go finds the error of a completion, but not that of UploadPartCopy.
	{"minio-go/", false},
}

// acceptsEarlyStatus reports whether status 200 may precede the outcome of r, which is a copy, a completion or DeleteObjects.
func (r *request) acceptsEarlyStatus() bool {
	// The status of DeleteObjects is 200 whatever happens to its keys, so the early status is also the final one.
	isDeleteObjects := r.key == ""
	if isDeleteObjects || r.Headers.Get(sdkInvocationHeader) != "" {
		return true
	}
	userAgent := r.Headers.Get("user-agent")
	isCopy := r.Headers.Get("x-amz-copy-source") != ""
	for _, agent := range errorParsingAgents {
		if strings.Contains(userAgent, agent.product) {
			return agent.parsesCopyErrors || !isCopy
		}
	}
	return false
}
