// Command timing prints a Markdown table of the latency of every S3 call on several local clusters.
// It sends one request at a time, and alternates between the clusters after each.
//
//	go run ./internal/tools/timing [-calls REGEXP] NAME=CLUSTER_DIRECTORY...
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"ecstore/internal/tools/clusterfile"
)

// target is one cluster, with a bucket of its own.
type target struct {
	*s3.Client
	bucket *string
}

// call is one row of the table.
type call struct {
	name, input string
	// isSlow selects the smaller number of repetitions.
	isSlow bool
	// prepare is not timed, and returns the request that is.
	prepare func(t *target) (send func() error)
}

var ctx = context.Background()

func main() {
	pattern := flag.String("calls", "", "regular expression that selects calls by name")
	fastCount := flag.Int("repetitions", 51, "timed requests of a fast call")
	slowCount := flag.Int("slow-repetitions", 5, "timed requests of a slow call")
	flag.Parse()
	selected := requireValue(regexp.Compile(*pattern))
	if flag.NArg() == 0 || *fastCount < 1 || *slowCount < 1 {
		log.Fatal("expected at least one NAME=CLUSTER_DIRECTORY, and positive repetitions")
	}
	var targets []*target
	header := "| Call | Input |"
	for _, argument := range flag.Args() {
		name, directory, _ := strings.Cut(argument, "=")
		targets, header = append(targets, connectTarget(directory)), header+" "+name+" |"
	}
	fmt.Printf("%s\n|%s\n", header, strings.Repeat("---|", 2+len(targets)))
	for _, c := range listCalls() {
		if selected.MatchString(c.name) {
			count := map[bool]int{false: *fastCount, true: *slowCount}[c.isSlow]
			fmt.Printf("| %s | %s | %s |\n", c.name, c.input, strings.Join(measureCall(c, targets, count), " | "))
		}
	}
}

func connectTarget(directory string) *target {
	cluster := requireValue(clusterfile.Read(directory))
	t := &target{bucket: generateName(), Client: s3.New(s3.Options{
		BaseEndpoint: &cluster.Endpoints[0], Region: cmp.Or(cluster.Region, "us-east-1"), UsePathStyle: true, Retryer: aws.NopRetryer{},
		// The client's own hashing of a body would hide the differences between servers.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		APIOptions:                 []func(*middleware.Stack) error{v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey}, nil
		}),
	})}
	requireValue(t.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: t.bucket}))
	t.populateBucket()
	return t
}

// measureCall returns a cell per target: the median and the maximum in milliseconds, or "fails".
func measureCall(c call, targets []*target, count int) []string {
	cells, samples := make([]string, len(targets)), make([][]float64, len(targets))
	for range count {
		for index, t := range targets {
			if cells[index] != "" {
				continue
			}
			send := c.prepare(t)
			start := time.Now()
			if err := send(); err != nil {
				log.Printf("%s on %s: %v", c.name, flag.Arg(index), err)
				cells[index] = "fails"
			}
			samples[index] = append(samples[index], time.Since(start).Seconds()*1000)
		}
	}
	for index, sample := range samples {
		slices.Sort(sample)
		cells[index] = cmp.Or(cells[index], fmt.Sprintf("%.1f (%.1f)", sample[len(sample)/2], sample[len(sample)-1]))
	}
	return cells
}

func generateName() *string { return aws.String("timing-" + strings.ToLower(rand.Text())) }

// requireValue ends the program on an error outside a timed request.
func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
