package client

import (
	"net/http"

	"ecstore/internal/tools/bench/history"
)

const swiftTagHeader = "X-Object-Meta-Write"

// swiftDialect stores the tag as object metadata, which a POST replaces.
type swiftDialect struct{ authToken string }

func (d swiftDialect) getTagHeader() (name, valuePrefix string) { return swiftTagHeader, "" }

func (d swiftDialect) appendCreateBucket(output *message, host, path string) {
	output.appendRequestLine(http.MethodPut, []byte(path), "", host)
	output.append("Content-Length: 0\r\n")
	d.finishHead(output)
}

func (d swiftDialect) appendObjectRequest(output *message, request *objectRequest) {
	if request.Kind == history.UpdateTags {
		output.appendRequestLine(http.MethodPost, request.path, "", request.host)
		output.append("Content-Length: 0\r\n")
	} else {
		output.appendRequestLine(methods[request.Kind], request.path, "", request.host)
	}
	output.appendEntityHeaders(request)
	if request.writeID != 0 {
		output.appendNumber(swiftTagHeader+": ", int64(request.writeID), "\r\n")
	}
	d.finishHead(output)
}

func (d swiftDialect) finishHead(output *message) {
	if d.authToken != "" {
		output.append("X-Auth-Token: ", d.authToken, "\r\n")
	}
	output.append("\r\n")
}
