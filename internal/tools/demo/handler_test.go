package demo

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandlerServesOnlyItsOwnPage(t *testing.T) {
	// With a fault active, an accepted POST returns 409 and needs no cluster.
	page := &pageServer{hosts: [2]string{"127.0.0.1:8080", "localhost:8080"}, publisher: &publisher{}, faults: &faultRunner{state: faultState{Phase: "active"}}}
	handler := page.newHandler(t.Context())
	for _, test := range []struct {
		method, url    string
		header         http.Header
		expectedStatus int
	}{
		{"GET", "http://127.0.0.1:8080/", nil, http.StatusOK},
		{"GET", "http://localhost:8080/leaflet/LICENSE", nil, http.StatusOK},
		{"GET", "http://localhost:8080/api/state", nil, http.StatusOK},
		{"GET", "http://other.test:8080/api/state", nil, http.StatusForbidden},
		{"GET", "http://127.0.0.1:8080/api/faults/kill", nil, http.StatusNotFound},
		{"POST", "http://127.0.0.1:8080/api/faults/wipe", nil, http.StatusNotFound},
		{"POST", "http://127.0.0.1:8080/api/faults/kill", http.Header{"Origin": {"http://127.0.0.1:8080"}}, http.StatusConflict},
		{"POST", "http://127.0.0.1:8080/api/faults/kill", http.Header{"Origin": {"http://other.test"}}, http.StatusForbidden},
		{"POST", "http://127.0.0.1:8080/api/faults/kill", http.Header{"Sec-Fetch-Site": {"same-site"}}, http.StatusForbidden},
		{"POST", "http://other.test:8080/api/faults/kill", http.Header{"Origin": {"http://other.test:8080"}}, http.StatusForbidden},
	} {
		request, response := httptest.NewRequest(test.method, test.url, nil), httptest.NewRecorder()
		request.Header = test.header
		handler.ServeHTTP(response, request)
		require.Equal(t, test.expectedStatus, response.Code, "%+v", test)
	}
}
