package bucketcopy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// openTestContainer opens "tiles" with no OS_* or ST_* variables other than variables.
func openTestContainer(t *testing.T, variables map[string]string) Source {
	for _, assignment := range os.Environ() {
		if name, _, _ := strings.Cut(assignment, "="); strings.HasPrefix(name, "OS_") || strings.HasPrefix(name, "ST_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range variables {
		t.Setenv(name, value)
	}
	source, err := OpenContainer(t.Context(), "tiles")
	require.NoError(t, err)
	return source
}

func serveEmptyContainer(w http.ResponseWriter) {
	w.Header().Set("X-Container-Object-Count", "0")
	w.Header().Set("X-Container-Bytes-Used", "0")
	io.WriteString(w, "[]")
}

func TestSwiftRequestsUseTheConfiguredAccount(t *testing.T) {
	var validToken atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch token := fmt.Sprint(validToken.Load()); {
		case r.URL.Path == "/auth/v1.0":
			w.Header().Set("X-Auth-Token", token)
			w.Header().Set("X-Storage-Url", "http://"+r.Host+"/v1/default")
		case r.URL.Path == "/v3/auth/tokens":
			var request struct {
				Auth struct {
					Scope struct{ Project struct{ ID string } }
				}
			}
			assert.NoError(t, json.NewDecoder(r.Body).Decode(&request))
			w.Header().Set("X-Subject-Token", token)
			fmt.Fprintf(w, `{"token": {"catalog": [{"type": "object-store", "endpoints": [{"interface": "public", "url": "http://%s/v1/%s"}]}]}}`,
				r.Host, cmp.Or(request.Auth.Scope.Project.ID, "default"))
		case r.Header.Get("X-Auth-Token") != token:
			w.WriteHeader(http.StatusUnauthorized)
		case !strings.HasPrefix(r.URL.Path, "/v1/maps/"):
			w.WriteHeader(http.StatusForbidden)
		default:
			serveEmptyContainer(w)
		}
	}))
	defer server.Close()
	storageURL, authURL := server.URL+"/v1/maps", server.URL+"/auth/v1.0"
	for name, variables := range map[string]map[string]string{
		"no token":      {"ST_AUTH": authURL, "OS_STORAGE_URL": storageURL},
		"initial token": {"ST_AUTH": authURL, "OS_STORAGE_URL": storageURL, "OS_AUTH_TOKEN": "0"},
		"project ID":    {"OS_AUTH_URL": server.URL + "/v3", "OS_USERNAME": "user", "OS_PROJECT_ID": "maps"},
	} {
		t.Run(name, func(t *testing.T) {
			validToken.Store(0)
			source := openTestContainer(t, variables)
			for range 2 {
				_, err := source.describeObject(t.Context(), "tile")
				require.NoError(t, err)
				validToken.Add(1)
			}
		})
	}
}
