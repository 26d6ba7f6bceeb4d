package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const maxResponseSize = 1 << 20

// httpClient keeps no connections: requests are rare and go to up to 1,000 servers.
var httpClient = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// GetMapVersion checks that the process called name is alive at address, and returns the version of
// its cluster map.
func GetMapVersion(ctx context.Context, address, name string) (uint64, error) {
	header, _, err := fetchPath(ctx, address, "/healthz")
	if err != nil {
		return 0, err
	}
	if actual := header.Get(nameHeader); actual != name {
		return 0, fmt.Errorf("process at %s is named %q: expected %q", address, actual, name)
	}
	return strconv.ParseUint(header.Get(mapVersionHeader), 10, 64)
}

// CheckReady returns nil if the process at address can serve requests.
func CheckReady(ctx context.Context, address string) error {
	_, _, err := fetchPath(ctx, address, "/readyz")
	return err
}

// GetStorageStatus returns the status of the storage server at address.
func GetStorageStatus(ctx context.Context, address string) (*StorageStatus, error) {
	_, body, err := fetchPath(ctx, address, "/status")
	if err != nil {
		return nil, err
	}
	var status *StorageStatus
	if err := json.Unmarshal(body, &status); err != nil {
		return nil, fmt.Errorf("parse status of %s: %w", address, err)
	}
	if status == nil {
		return nil, fmt.Errorf("server at %s is still starting", address)
	}
	return status, nil
}

// GetMetrics returns the text of /metrics.
func GetMetrics(ctx context.Context, address string) (string, error) {
	_, body, err := fetchPath(ctx, address, "/metrics")
	return string(body), err
}

func fetchPath(ctx context.Context, address, path string) (http.Header, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, nil, fmt.Errorf("%s%s returned %s: %s", address, path, response.Status, strings.TrimSpace(string(body)))
	}
	return response.Header, body, nil
}
