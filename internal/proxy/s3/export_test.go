package s3

import (
	"strings"

	"ecstore/internal/proxy/transfer"
)

// GetDocumentBudget lets a test use up the budget.
func (s *Server) GetDocumentBudget() *transfer.Budget { return s.documentBudget }

// SampleCall is a request that selects one operation on the bucket "tiles".
type SampleCall struct {
	Name, Method, Target string
	Headers              []string
}

// ListSampleCalls returns a call for each route, so that a test covers routes that are added later.
func ListSampleCalls() (calls []SampleCall) {
	for _, operation := range operations {
		route := operation.route
		if route.method == "" {
			continue
		}
		subresource, isCopy := strings.CutSuffix(route.selector, copySuffix)
		call := SampleCall{Name: operation.name, Method: route.method, Target: [...]string{"/", "/tiles", "/tiles/a"}[route.level] + "?" + subresource}
		if isCopy {
			call.Headers = []string{"x-amz-copy-source: tiles/a"}
		}
		calls = append(calls, call)
	}
	return calls
}
