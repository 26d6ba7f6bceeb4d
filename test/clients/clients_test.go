package clients

import (
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
)

type scenario func(t *testing.T, s *session)

var clients = []struct {
	name, requirement string
	// The client is installed if the output of versionCommand starts with versionPrefix.
	versionCommand []string
	versionPrefix  string
	scenarios      map[string]scenario
}{
	{"aws", "the aws CLI, version 2", []string{"aws", "--version"}, "aws-cli/2.", map[string]scenario{
		"transfer": testAWSTransfer, "sync": testAWSSync, "access": testAWSAccess, "renderers": testAWSRendererExample, "lifecycle": testAWSLifecycle,
		"sessions": testAWSSessions, "versioning": testAWSVersioning,
	}},
	{"boto3", "python3 with boto3 1.36 or later", []string{"python3", "-c", "import boto3; print(tuple(map(int, boto3.__version__.split('.'))) >= (1, 36))"}, "True", map[string]scenario{
		"script": testBoto3, "renderers": testBoto3RendererExample, "versioning": testBoto3Versioning,
	}},
	{"rclone", "rclone", []string{"rclone", "version"}, "rclone", map[string]scenario{
		"sync": testRcloneSync, "transfer": testRcloneTransfer, "access": testRcloneAccess, "versioning": testRcloneVersioning,
	}},
	{"mc", "MinIO's client mc", []string{"mc", "--version"}, "mc version", map[string]scenario{"versioning": testMCVersioning}},
	{"gdal", "GDAL's command-line tools", []string{"gdal_translate", "--version"}, "GDAL 3.", map[string]scenario{
		"cog": testGDALCloudOptimizedGeoTIFF,
	}},
}

// TestClients runs every scenario over each transport, in its own bucket of one shared cluster.
func TestClients(t *testing.T) {
	cluster := startCluster(t)
	for _, client := range clients {
		checkInstalled := sync.OnceValue(func() error {
			output, err := exec.Command(client.versionCommand[0], client.versionCommand[1:]...).CombinedOutput()
			if err != nil || !strings.HasPrefix(string(output), client.versionPrefix) {
				return fmt.Errorf("%q printed %q, expected the prefix %q (error: %v)", client.versionCommand, output, client.versionPrefix, err)
			}
			return nil
		})
		for name, run := range client.scenarios {
			for _, transport := range cluster.transports {
				t.Run(client.name+"/"+name+"/"+transport.name, func(t *testing.T) {
					t.Parallel()
					RequireInstalled(t, client.requirement, checkInstalled())
					run(t, newSession(t, cluster, transport))
				})
			}
		}
	}
}
