// Package clusterfile reads and writes cluster.json, the description of a local
// cluster that launchers publish for load generators and fault injectors.
package clusterfile

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"ecstore/internal/base/fsutil"
)

// FileName is the name of the file inside a launcher's directory.
const FileName = "cluster.json"

// Values of Cluster.API.
const (
	APIS3    = "s3"
	APISwift = "swift"
)

// Values of Process.Role.
const (
	RoleStorage = "storage"
	RoleProxy   = "proxy"
	RoleControl = "control"
	RoleOther   = "other"
)

// Cluster is the content of cluster.json.
type Cluster struct {
	System string `json:"system"`
	API    string `json:"api"`
	// Endpoints are base URLs for APIS3 and storage URLs for APISwift.
	Endpoints []string  `json:"endpoints"`
	Region    string    `json:"region,omitempty"`
	AccessKey string    `json:"access_key,omitempty"`
	SecretKey string    `json:"secret_key,omitempty"`
	AuthToken string    `json:"auth_token,omitempty"`
	Processes []Process `json:"processes"`
}

// Read parses the cluster file at path. If path is a directory, it reads the
// FileName inside it.
func Read(path string) (*Cluster, error) {
	path = ResolvePath(path)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	var cluster Cluster
	if err := json.Unmarshal(content, &cluster); err != nil {
		return nil, fmt.Errorf("parse cluster file %s: %w", path, err)
	}
	if len(cluster.Endpoints) == 0 {
		return nil, fmt.Errorf("cluster file %s lists no endpoints", path)
	}
	return &cluster, nil
}

// ResolvePath returns the cluster file inside path if path is a directory, and
// path itself otherwise.
func ResolvePath(path string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return filepath.Join(path, FileName)
	}
	return path
}

// Write replaces the file at path atomically. The file has mode 0600 because it
// contains the secret key.
func Write(path string, cluster *Cluster) error {
	content, err := json.MarshalIndent(cluster, "", "  ")
	if err != nil {
		return fmt.Errorf("encode cluster file: %w", err)
	}
	if err := fsutil.WriteFile(path, append(content, '\n'), 0o600); err != nil {
		return fmt.Errorf("write cluster file %s: %w", path, err)
	}
	return nil
}

// FilterByRole returns pointers to the processes that have role, in file order.
func (c *Cluster) FilterByRole(role string) []*Process {
	var processes []*Process
	for index := range c.Processes {
		if c.Processes[index].Role == role {
			processes = append(processes, &c.Processes[index])
		}
	}
	return processes
}
