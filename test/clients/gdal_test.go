package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// The raster is square with one band of bytes. The window crosses the border of 512-pixel blocks.
const (
	rasterSize       = 3072
	windowX, windowY = 1500, 2000
	windowSize       = 100
)

var downloadedBytesPattern = regexp.MustCompile(`"downloaded_bytes":\s*(\d+)`)

func testGDALCloudOptimizedGeoTIFF(t *testing.T, s *session) {
	s.createBucket()
	pixels := s.writeRandomFile("scene.raw", rasterSize*rasterSize)
	s.writeFile("scene.hdr", fmt.Appendf(nil, "ENVI\nsamples = %d\nlines = %[1]d\nbands = 1\ndata type = 1\ninterleave = bsq\nbyte order = 0\n", rasterSize))
	const key = "public/scene.tif"
	signedPath, anonymousPath := "/vsis3/"+s.bucket+"/"+key, "/vsicurl/"+s.formatObjectURL(key)

	s.withEnvironment("CPL_VSIL_USE_TEMP_FILE_FOR_RANDOM_WRITE=YES", "VSIS3_CHUNK_SIZE=5").runCommand(
		"gdal_translate", "-of", "COG", "-co", "COMPRESS=DEFLATE", "-a_srs", "EPSG:3857", "-a_ullr", "0", "30720", "30720", "0", "scene.raw", signedPath)
	require.Contains(t, *s.headObject(key).ETag, "-", "expected a multipart upload")
	description := s.runCommand("gdalinfo", signedPath)
	require.Contains(t, description, "LAYOUT=COG")
	require.Contains(t, description, "Overviews: 1536x1536")
	s.requireWindow(signedPath, pixels)

	s.requireFailure("403", "gdalinfo", anonymousPath)
	s.withEnvironment("AWS_SECRET_ACCESS_KEY=incorrect").requireFailure("signature", "gdalinfo", signedPath)
	_, err := s.sdk.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{Bucket: &s.bucket, Policy: aws.String(s.formatPublicPolicy())})
	require.NoError(t, err)
	s.requireWindow(anonymousPath, pixels)

	s.runCommand("gdal_translate", "-of", "ENVI", signedPath, "complete.raw")
	require.Equal(t, formatDigest(pixels), formatDigest(s.readFile("complete.raw")))
	s.runCommand("gdalmanage", "delete", signedPath)
	require.Empty(t, s.hashObjects(key))
}

// requireWindow checks that GDAL reads the window of path correctly and without the whole file.
func (s *session) requireWindow(path string, pixels []byte) {
	arguments := strings.Fields(fmt.Sprintf("gdal_translate -q -of ENVI -srcwin %d %d %d %[3]d", windowX, windowY, windowSize))
	statistics := s.withEnvironment("CPL_VSIL_SHOW_NETWORK_STATS=YES").runCommand(append(arguments, path, "window.raw")...)
	var expected []byte
	for row := windowY; row < windowY+windowSize; row++ {
		expected = append(expected, pixels[row*rasterSize+windowX:][:windowSize]...)
	}
	require.Equal(s.t, formatDigest(expected), formatDigest(s.readFile("window.raw")))

	match := downloadedBytesPattern.FindStringSubmatch(statistics)
	require.NotNil(s.t, match, statistics)
	downloadedBytes, err := strconv.Atoi(match[1])
	require.NoError(s.t, err)
	require.Less(s.t, downloadedBytes, len(pixels)/4, statistics)
}

func (s *session) readFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(s.directory, name))
	require.NoError(s.t, err)
	return content
}
